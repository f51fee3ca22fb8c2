package io.phasegate.internal.consensus;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.consensus.protocol.GroupRequest;
import io.phasegate.internal.consensus.protocol.NodePing;
import io.phasegate.internal.consensus.protocol.PeerMessage;
import io.phasegate.internal.consensus.protocol.ReplicaReport;
import io.phasegate.internal.consensus.protocol.TrustDiskRequest;
import io.phasegate.internal.consensus.protocol.TrustDiskResponse;
import io.phasegate.internal.protocol.LeaderProbeResponse;
import io.phasegate.internal.rpc.LeaderMethods;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.runtime.DiskFile;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.rpc.Role;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes the calls of {@link RaftMethods} to a node's replicas. */
final class RaftService {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftService.class);

  private final HostResources host;
  private final Map<Integer, Replica<?>> replicas;
  private volatile Supplier<CompletableFuture<?>> trustAction = CompletableFuture::allOf;

  RaftService(HostResources host, Map<Integer, Replica<?>> replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  void setTrustAction(Supplier<CompletableFuture<?>> trustAction) {
    this.trustAction = trustAction;
  }

  void registerHandlers(NodeContext context) {
    RpcHandlers handlers = context.handlers();
    // A certificate must not open the log of another store, or of the coordinator.
    Role role = context.getRole();
    handlers.registerOneWay(
        restrictMethod(RaftMethods.DELIVER_MESSAGE, role),
        (peer, message) -> deliverMessage(message));
    handlers.registerOneWay(
        restrictMethod(RaftMethods.PING_NODE, role), (peer, ping) -> recordPing(ping));
    handlers.register(
        restrictMethod(RaftMethods.GET_REPORT, role),
        (peer, request) ->
            createReport(request)
                .thenApply(report -> addIncarnations(report, request.getSenderId())));
    handlers.register(
        restrictMethod(RaftMethods.COMMIT_EMPTY_ENTRY, role),
        (peer, request) ->
            callReplica(request, Replica::commitEmptyEntry)
                .thenApply(report -> addIncarnations(report, request.getSenderId())));
    handlers.register(
        restrictMethod(RaftMethods.OPEN_SNAPSHOT, role),
        (peer, request) ->
            callReplica(request, replica -> replica.openSnapshot(request.getSenderId())));
    handlers.register(
        restrictMethod(RaftMethods.READ_CHUNK, role),
        (peer, request) -> callReplica(request.getGroup(), replica -> replica.readChunk(request)));
    handlers.register(
        restrictMethod(RaftMethods.GET_TERM, role),
        (peer, request) -> CompletableFuture.completedFuture(reportTerm(admitRequest(request))));
    handlers.register(
        restrictMethod(RaftMethods.STORE_ATTACHMENT, role),
        (peer, request) ->
            admitRequest(request.getGroup())
                .getAttachments()
                .replicator()
                .storeAttachment(request));
    handlers.register(
        restrictMethod(RaftMethods.READ_ATTACHMENT, role),
        (peer, request) ->
            callReplica(
                request.getGroup(),
                replica -> replica.getAttachments().replicator().readAttachment(request)));
    // An empty coordinator takes its state from the stores.
    handlers.register(
        RaftMethods.TRUST_DISK,
        (peer, request) ->
            trustDisk(request, role == Role.COORDINATOR || request.getStartsEmpty()));
    handlers.register(LeaderMethods.PROBE, (peer, request) -> answerProbe(request.getGroupId()));
  }

  /** Also answers a replica with another placement, so that both continue with the newer one. */
  private CompletableFuture<ReplicaReport> createReport(GroupRequest request) {
    Replica<?> replica = getReplica(request);
    if (request.getPlacement().getVersion() == replica.getContext().getMembers().getVersion()) {
      checkMember(replica, request);
    }
    host.incarnations().admitPeer(request.getSenderId(), request.getIncarnation());
    return CompletableFuture.supplyAsync(
        () -> {
          replica.adoptPlacement(request.getPlacement());
          return replica.createReport();
        },
        replica.getContext().loop());
  }

  private ReplicaReport reportTerm(Replica<?> replica) {
    return ReplicaReport.newBuilder()
        .setTerm(replica.getRole().getEngineTerm())
        .setIncarnationId(host.incarnations().getLocal().getId())
        .setAssignmentId(replica.getContext().membership().getAssignmentId())
        .build();
  }

  private CompletableFuture<LeaderProbeResponse> answerProbe(int groupId) {
    Replica<?> replica = replicas.get(groupId);
    if (replica == null) {
      throw new PhasegateException(
          ErrorCode.NOT_LEADER, "node=" + host.nodeId() + " has no replica of group=" + groupId);
    }
    return replica.getHandle().answerProbe();
  }

  private static <Q extends MessageLite, R extends MessageLite> RpcMethod<Q, R> restrictMethod(
      RpcMethod<Q, R> method, Role role) {
    return new RpcMethod<>(
        method.id(),
        method.name(),
        method.requestParser(),
        method.responseParser(),
        method.priority(),
        Set.of(role));
  }

  private void deliverMessage(PeerMessage message) {
    Replica<?> replica = replicas.get(message.getGroupId());
    // While the log cannot be written, more messages would only add to its queue.
    if (replica != null && host.sharedLog().findFailure().isEmpty()) {
      replica.deliverMessage(message);
    }
  }

  private <T> CompletableFuture<T> callReplica(
      GroupRequest request, Function<Replica<?>, CompletableFuture<T>> handler) {
    Replica<?> replica = admitRequest(request);
    return CompletableFuture.<Replica<?>>completedFuture(replica)
        .thenComposeAsync(handler, replica.getContext().loop());
  }

  private Replica<?> admitRequest(GroupRequest request) {
    Replica<?> replica = getReplica(request);
    checkMember(replica, request);
    host.incarnations().admitPeer(request.getSenderId(), request.getIncarnation());
    return replica;
  }

  private void recordPing(NodePing ping) {
    if (host.peerMonitor().isPeer(ping.getSenderId())) {
      host.incarnations().admitPeer(ping.getSenderId(), ping.getIncarnation());
      host.peerMonitor().recordPing(ping);
    }
  }

  private ReplicaReport addIncarnations(ReplicaReport report, String peerId) {
    return report.toBuilder()
        .setIncarnationId(host.incarnations().getLocal().getId())
        .addAllHeardIncarnationIds(host.incarnations().listHeardIds(peerId))
        .build();
  }

  private Replica<?> getReplica(GroupRequest request) {
    Replica<?> replica = replicas.get(request.getGroupId());
    if (replica == null) {
      throw createNoSharedGroupException(request);
    }
    return replica;
  }

  private void checkMember(Replica<?> replica, GroupRequest request) {
    GroupMembers members = replica.getContext().getMembers();
    if (members.getRole(request.getSenderId(), request.getAssignmentId())
        == GroupMembers.Role.REMOVED) {
      throw createNoSharedGroupException(request);
    }
  }

  private PhasegateException createNoSharedGroupException(GroupRequest request) {
    return new PhasegateException(
        ErrorCode.INVALID_ARGUMENT,
        "node=%s shares no group=%d with sender=%s; a replica has moved, or their cluster files differ"
            .formatted(host.nodeId(), request.getGroupId(), request.getSenderId()));
  }

  /** Records the request durably on this node, because the coordinator may be the waiting group. */
  private CompletableFuture<TrustDiskResponse> trustDisk(
      TrustDiskRequest request, boolean startsEmpty) {
    if (request.getOperator().isBlank() || request.getReason().isBlank()) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "operator and reason must not be blank");
    }
    return selectGroupIds(replica -> !startsEmpty && replica.isWaitingWithoutLog())
        .thenAccept(this::refuseEmptyGroups)
        .thenRunAsync(() -> appendAuditLine(request), host.backgroundPool())
        .thenCompose(unused -> trustAction.get())
        .thenCompose(unused -> selectGroupIds(replica -> replica.trustDisk(startsEmpty)))
        .thenApply(groupIds -> TrustDiskResponse.newBuilder().addAllGroupIds(groupIds).build());
  }

  /** Empty disks cannot show whether a shard has moved to other nodes. */
  private void refuseEmptyGroups(List<Integer> groupIds) {
    if (!groupIds.isEmpty()) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "no replica that answers node=%s has data of groups=%s, which may have moved to other nodes; nothing was changed. Start every node that has a disk, also those of addedNodes. If all copies are lost, add --start-empty"
              .formatted(host.nodeId(), groupIds));
    }
  }

  /** Runs {@code action} on each replica's loop, and returns the groups for which it is true. */
  private CompletableFuture<List<Integer>> selectGroupIds(Predicate<Replica<?>> action) {
    CompletableFuture<List<Integer>> result = CompletableFuture.completedFuture(new ArrayList<>());
    for (Replica<?> replica : replicas.values()) {
      result =
          result.thenApplyAsync(
              groupIds -> {
                if (action.test(replica)) {
                  groupIds.add(replica.getContext().groupId());
                }
                return groupIds;
              },
              replica.getContext().loop());
    }
    return result;
  }

  private synchronized void appendAuditLine(TrustDiskRequest request) {
    String line =
        "%s trust-disk node=%s operator=%s reason=%s%s"
            .formatted(
                Instant.ofEpochMilli(host.environment().getWallClockMillis()),
                host.nodeId(),
                request.getOperator(),
                request.getReason(),
                request.getStartsEmpty() ? " startsEmpty=true" : "")
            .replaceAll("\\p{Cntrl}", " ");
    LOGGER.warn("{}", line);
    try (DiskFile file = host.disk().openFile(host.getAuditFile())) {
      file.write(file.getSize(), ByteString.copyFromUtf8(line + "\n").asReadOnlyByteBuffer());
      file.sync();
    }
  }
}
