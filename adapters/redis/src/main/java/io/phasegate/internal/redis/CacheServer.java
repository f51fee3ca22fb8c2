package io.phasegate.internal.redis;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.FenceRules;
import io.phasegate.core.store.ReplicaStart;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertResponse;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.RepairRecordRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** One server, and the coordinator's maintenance of it. Thread-safe. */
final class CacheServer {
  private static final Empty EMPTY = Empty.getDefaultInstance();

  /** Bounds the work that waits for a slow peer. */
  private static final int MAX_PENDING_OFFER_COUNT = 8;

  /** The server serves no other client during a call; see journal/redis-sweep.md. */
  private static final int CONVERSIONS_PER_CALL = 32;

  final FencedReplica replica;
  private final Map<FencedReplica, Semaphore> offerPermitsByPeer = new LinkedHashMap<>();
  private final Environment environment;
  private final EntryCopier copier;
  private final EntryRepairer repairer;
  private final HistoryTrimmer trimmer;
  private final ContractedEntries contractedEntries;
  private final EntrySweeper sweeper;

  /** {@code group} has {@code replica} and the independent servers that hold the same keys. */
  CacheServer(Environment environment, FencedReplica replica, List<FencedReplica> group) {
    this.environment = environment;
    this.replica = replica;
    group.stream()
        .filter(peer -> !peer.equals(replica))
        .forEach(peer -> offerPermitsByPeer.put(peer, new Semaphore(MAX_PENDING_OFFER_COUNT)));
    this.copier = new EntryCopier(environment, replica, group);
    this.repairer = new EntryRepairer(environment, replica, group);
    this.trimmer = new HistoryTrimmer(environment, replica, group);
    this.contractedEntries = new ContractedEntries(replica, group);
    this.sweeper = new EntrySweeper(replica);
  }

  CompletableFuture<EntryBatchResponse> runBatch(EntryBatch batch) {
    return new EntryCommands(replica, contractedEntries, batch).runCommands();
  }

  CompletableFuture<Empty> checkHealth(long clusterId) {
    return replica
        .loadState()
        .thenCompose(
            state -> {
              ClusterIdentities.checkStore(state.fence(), clusterId);
              if (state.copying()) {
                throw new PhasegateException(ErrorCode.UNAVAILABLE, copier.describeProgress());
              }
              return replica.runUnfenced(new FunctionCall("check_memory"));
            })
        .thenApply(reply -> EMPTY);
  }

  /** Implements {@code CacheStore.restoreFence}, and resumes the maintenance that is due. */
  CompletableFuture<Empty> restoreFence(
      Supplier<CompletableFuture<ReplicaStart>> fenceReader, long clusterId) {
    return replica
        .restoreFence(fenceReader, copier::checkPeersAtStart, environment.nextRandomLong() | 1)
        .thenApply(
            state -> {
              ClusterIdentities.checkStore(state.fence(), clusterId);
              copier.resumeCopying(state);
              repairer.resumeRepair(state);
              trimmer.resumeTrimming(state);
              sweeper.resumeSweeps(state);
              return EMPTY;
            });
  }

  /**
   * Also offers the conversions to the peers, so that each entry is converted once for its group. A
   * peer that misses an offer finds the entries in its own scan.
   */
  CompletableFuture<ConvertResponse> convertRecords(ConvertRequest request) {
    List<FencedCall> calls =
        request.getRecordsList().stream()
            .map(converted -> createConversion(request, converted))
            .toList();
    offerPermitsByPeer.forEach(
        (peer, permits) -> {
          if (permits.tryAcquire()) {
            sendConversions(peer, calls).whenComplete((unused, error) -> permits.release());
          }
        });
    return sendConversions(replica, calls)
        .thenApply(count -> ConvertResponse.newBuilder().setConvertedCount(count).build());
  }

  /** Completes with the number of converted entries. Other clients run between two script calls. */
  private static CompletableFuture<Integer> sendConversions(
      FencedReplica target, List<FencedCall> calls) {
    CompletableFuture<Integer> convertedCount = CompletableFuture.completedFuture(0);
    for (int start = 0; start < calls.size(); start += CONVERSIONS_PER_CALL) {
      List<FencedCall> chunk =
          calls.subList(start, Math.min(calls.size(), start + CONVERSIONS_PER_CALL));
      convertedCount =
          convertedCount.thenCompose(
              earlierCount ->
                  Futures.collectResults(target.runOperations(chunk))
                      .thenApply(
                          replies ->
                              earlierCount
                                  + (int)
                                      replies.stream().filter(FunctionReply::readFlag).count()));
    }
    return convertedCount;
  }

  private static FencedCall createConversion(ConvertRequest request, ConvertedRecord converted) {
    FunctionCall call =
        FunctionCall.createConversion(
            request.getFormat(),
            converted.getLocator(),
            converted.getExpectedRevision(),
            converted.getExpectedVersion());
    return FencedCall.createWrite(
        call, request.getHeader(), request.getFormat(), converted.getEnvelope());
  }

  CompletableFuture<Empty> repairRecord(RepairRecordRequest request) {
    String key = request.getLocator().toStringUtf8();
    FunctionCall call =
        new FunctionCall("repair_entry")
            .addKey(request.getFormat(), key)
            .addIdentifier(request.getExpectedRevision());
    return (request.hasReplacement()
            ? replica.storeEnvelope(
                call, request.getHeader(), request.getFormat(), request.getReplacement())
            : replica.runOperation(
                call, fence -> FenceRules.checkEpoch(fence, request.getHeader())))
        .thenApply(
            reply -> {
              if (!reply.readFlag()) {
                throw new PhasegateException(
                    ErrorCode.CONFLICT,
                    "key="
                        + key
                        + " does not have expectedRevision="
                        + request.getExpectedRevision());
              }
              return EMPTY;
            });
  }
}
