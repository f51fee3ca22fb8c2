package io.phasegate.internal.redis;

import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.internal.spi.EntryBatches;
import io.phasegate.protocol.CopiedEntry;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RequestHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/** Reads an entry that a peer has returned, and sends it to another server. */
final class PeerEntries {
  /** Each transfer holds up to one entry of 1 MiB from each peer in the coordinator's heap. */
  private static final int MAX_CONCURRENT_TRANSFER_COUNT = 32;

  private PeerEntries() {}

  /**
   * Runs {@code transfer} with the format and the key of each {@code FORMAT:KEY} of {@code
   * locators}.
   */
  static CompletableFuture<?> runTransfers(
      List<String> locators, BiFunction<String, String, CompletableFuture<?>> transfer) {
    List<CompletableFuture<Void>> transfers = new ArrayList<>();
    for (String locator : locators) {
      String[] formatAndKey = locator.split(":", 2);
      int predecessorIndex = transfers.size() - MAX_CONCURRENT_TRANSFER_COUNT;
      CompletableFuture<Void> predecessor =
          predecessorIndex < 0 ? CompletableFuture.allOf() : transfers.get(predecessorIndex);
      transfers.add(
          predecessor.thenCompose(
              unused -> transfer.apply(formatAndKey[0], formatAndKey[1]).thenRun(() -> {})));
    }
    return Futures.collectResults(transfers);
  }

  /** Runs {@code call} on a peer that has the cluster and the generation of {@code state}. */
  static CompletableFuture<FunctionReply> callPeer(
      FencedReplica peer, ReplicaState state, FunctionCall call) {
    return peer.runOperation(requireSameCache(peer, state, call));
  }

  static FencedCall requireSameCache(FencedReplica peer, ReplicaState state, FunctionCall call) {
    return new FencedCall(
        call,
        fence -> {
          ClusterIdentities.checkStore(fence, state.fence().getCluster().getId());
          peer.checkGeneration(fence, state.fence().getCacheReplicaMap().getGeneration());
        });
  }

  /** Reads the reply of {@code fetch_entry}. */
  static CopiedEntry readEntry(FunctionReply reply) {
    CopiedEntry.Builder entry = CopiedEntry.newBuilder().setOrder(reply.readOrder());
    if (reply.hasRemaining()) {
      entry
          .setRevision(reply.readIdentifier())
          .setWriterVersion((int) reply.readNumber())
          .setRemainingNanos(TimeUnit.MILLISECONDS.toNanos(reply.readNumber()));
      Envelope envelope = reply.readMessage(Envelope.parser());
      if (envelope.getVersion() != EntryBatches.TOMBSTONE_VERSION) {
        entry.setEnvelope(envelope);
      }
      entry.setMergedWrites(reply.readBytes());
    }
    return entry.build();
  }

  /**
   * Runs {@code call}, followed by {@code entry}, in the epoch of {@code fence}.
   *
   * @param elapsedNanos since before the fetch, so that a delayed response does not extend the TTL
   */
  static CompletableFuture<FunctionReply> sendEntry(
      FencedReplica target,
      FleetState fence,
      FunctionCall call,
      String format,
      CopiedEntry entry,
      long elapsedNanos) {
    long ttlMillis =
        entry.getRemainingNanos() == 0
            ? 0
            : Math.max(1, TimeUnit.NANOSECONDS.toMillis(entry.getRemainingNanos() - elapsedNanos));
    call.addIdentifier(entry.getRevision())
        .addOrder(entry.getOrder())
        .addNumber(Integer.toUnsignedLong(entry.getWriterVersion()))
        .addBytes(entry.getMergedWrites())
        .addNumber(ttlMillis);
    RequestHeader header =
        RequestHeader.newBuilder()
            .setEpoch(fence.getEpoch())
            .setClusterId(fence.getCluster().getId())
            .build();
    return entry.hasEnvelope()
        ? target.storeEnvelope(call, header, format, entry.getEnvelope())
        : target.runOperation(call.addEnvelope(Envelope.getDefaultInstance()), unused -> {});
  }
}
