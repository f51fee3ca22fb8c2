package io.phasegate.store.cache;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UInt64Value;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.membership.NodeMember;
import io.phasegate.protocol.ConfirmProposalResponse;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FillEntryRequest;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.WriteEntryRequest;
import io.phasegate.rpc.ChannelPool;
import io.phasegate.rpc.NodeContext;
import io.phasegate.rpc.NodeService;
import io.phasegate.rpc.Priority;
import io.phasegate.rpc.RpcMethod;
import io.phasegate.store.driver.CacheMethods;
import io.phasegate.store.driver.StoreMethods;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Serves one cache replica. */
public final class CacheNode implements NodeService {
  private static final String SIZE_OPTION = "maxMebibytes";

  private final NodeContext context;
  private final ReplicaFence fence;
  private final StartNumbers startNumbers = new StartNumbers();
  final ReplicaRecovery recovery;
  private final NodeMember member;
  private final EventLoop backgroundLoop;
  private final ChannelPool peerChannels;
  private final Counter staleWrites;

  private CacheNode(NodeContext context, ReplicaFence fence, List<NodeConfig> peers) {
    this.context = context;
    this.fence = fence;
    this.backgroundLoop = context.environment().createEventLoop("cache-backfill");
    this.peerChannels = new ChannelPool(context.transport());
    this.recovery = new ReplicaRecovery(backgroundLoop, peers, peerChannels, fence, startNumbers);
    this.member = NodeMember.start(context, recovery::adoptStart);
    this.staleWrites = context.meterRegistry().counter("phasegate.store.stale.writes");
  }

  /** Starts an empty replica, which answers once it has recovered its fence. */
  public static CacheNode start(NodeContext context) {
    StoreConfig config = context.cluster().getStore(StoreKind.CACHE);
    long maxBytes = getMaxBytes(config.options());
    ReplicaMemory memory = new ReplicaMemory(context.environment(), maxBytes);
    Gauge.builder("phasegate.cache.used.bytes", memory::getUsedBytes)
        .register(context.meterRegistry());
    Gauge.builder("phasegate.cache.max.bytes", () -> maxBytes).register(context.meterRegistry());
    List<NodeConfig> peers =
        config.getReplicas(config.nodes().indexOf(context.node()) / config.replicaCount()).stream()
            .filter(peer -> !peer.equals(context.node()))
            .toList();
    CacheNode node = new CacheNode(context, new ReplicaFence(memory), peers);
    node.registerEntryMethods(new EntryOperations(memory, node.fence, node.startNumbers));
    node.registerStoreMethods(
        new BackfillOperations(memory, node.fence), new EntryScanner(memory, node.fence));
    node.registerRecoveryMethods();
    node.recovery.recoverFromPeers();
    return node;
  }

  private static long getMaxBytes(JsonNode options) {
    JsonNode size = options.path(SIZE_OPTION);
    if (options.isEmpty()) {
      return Runtime.getRuntime().maxMemory() / 2;
    }
    if (options.size() > 1 || !size.isInt() || size.intValue() < 1) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "cache.options=" + options + " may only set " + SIZE_OPTION + ", to a positive integer");
    }
    return size.longValue() << 20;
  }

  private void registerEntryMethods(EntryOperations operations) {
    registerMethod(
        CacheMethods.READ_ENTRY,
        request -> {
          member.getSessionActivity().recordRequest(request.getHeader().getSessionId());
          return operations.readEntry(request);
        });
    registerWrite(CacheMethods.FILL_ENTRY, FillEntryRequest::getHeader, operations::fillEntry);
    registerWrite(CacheMethods.WRITE_ENTRY, WriteEntryRequest::getHeader, operations::writeEntry);
    registerMethod(CacheMethods.INVALIDATE_ENTRY, operations::invalidateEntry);
  }

  private void registerRecoveryMethods() {
    registerMethod(CacheMethods.GET_FENCE, request -> fence.getFence());
    registerMethod(
        CacheMethods.GET_START_NUMBER,
        request -> {
          fence.checkRecovered();
          return UInt64Value.of(startNumbers.getHighestNumber());
        });
    registerMethod(
        CacheMethods.ANNOUNCE_START,
        startNumber -> {
          startNumbers.raiseHighestNumber(startNumber.getValue());
          return Empty.getDefaultInstance();
        });
    context
        .handlers()
        .register(
            CacheMethods.CHECK_FENCE_RECOVERABLE,
            (peer, epoch) -> recovery.checkFenceRecoverable(epoch.getValue()));
  }

  private void registerStoreMethods(BackfillOperations operations, EntryScanner scanner) {
    registerMethod(
        StoreMethods.RAISE_FENCE,
        request -> {
          fence.raiseFence(request.getState());
          return Empty.getDefaultInstance();
        });
    registerMethod(
        StoreMethods.ADMIT_PROCESS,
        request -> {
          throw new PhasegateException(
              ErrorCode.FAILED_PRECONDITION,
              "a cache replica has no durable state in which to record a process");
        });
    // A replica admits no process, so it has none to report.
    registerMethod(
        StoreMethods.CONFIRM_PROPOSAL, request -> ConfirmProposalResponse.getDefaultInstance());
    registerMethod(StoreMethods.COUNT_VERSIONS, operations::countVersions);
    registerMethod(StoreMethods.SPLIT_RANGE, EntryScanner::splitRange);
    registerMethod(StoreMethods.INSPECT_RECORD, operations::inspectRecord);
    registerMethod(StoreMethods.REPAIR_RECORD, operations::repairRecord);
    registerMethod(StoreMethods.SCAN_RECORDS, scanner::scanRecords);
    registerMethod(StoreMethods.CONVERT_RECORDS, operations::convertRecords);
  }

  private <Q extends MessageLite, R extends MessageLite> void registerWrite(
      RpcMethod<Q, R> method, Function<Q, RequestHeader> getHeader, Function<Q, R> operation) {
    registerMethod(
        method,
        request -> {
          member.getSessionActivity().recordRequest(getHeader.apply(request).getSessionId());
          try {
            return operation.apply(request);
          } catch (PhasegateException e) {
            if (e.getCode() == ErrorCode.STALE_EPOCH) {
              staleWrites.increment();
              member.getSessionActivity().recordStaleWrite(getHeader.apply(request));
            }
            throw e;
          }
        });
  }

  private <Q extends MessageLite, R extends MessageLite> void registerMethod(
      RpcMethod<Q, R> method, Function<Q, R> operation) {
    context
        .handlers()
        .register(
            method,
            (peer, request) ->
                method.priority() == Priority.BACKGROUND
                    ? CompletableFuture.supplyAsync(() -> operation.apply(request), backgroundLoop)
                    : CompletableFuture.completedFuture(operation.apply(request)));
  }

  @Override
  public Optional<String> findUnreadyReason() {
    return fence.isRecovered() ? Optional.empty() : Optional.of(ReplicaFence.UNRECOVERED_REASON);
  }

  @Override
  public void close() {
    backgroundLoop.close();
    member.close();
    peerChannels.close();
  }
}
