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
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes the calls of {@link RaftMethods} to a node's replicas. */
final class RaftService {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftService.class);

  private final HostResources host;
  private final Map<Integer, Replica<?>> replicas;

  RaftService(HostResources host, Map<Integer, Replica<?>> replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  void registerHandlers(NodeContext context) {
    RpcHandlers handlers = context.handlers();
    // A store node's certificate must not be able to append to the coordinator's log.
    Role role =
        context.cluster().coordinator().nodes().contains(context.node())
            ? Role.COORDINATOR
            : Role.NODE;
    handlers.registerOneWay(
        restrictMethod(RaftMethods.DELIVER_MESSAGE, role),
        (peer, message) -> deliverMessage(message));
    handlers.registerOneWay(
        restrictMethod(RaftMethods.PING_NODE, role), (peer, ping) -> recordPing(ping));
    handlers.register(
        restrictMethod(RaftMethods.GET_REPORT, role),
        (peer, request) ->
            callReplica(
                    request, replica -> CompletableFuture.completedFuture(replica.createReport()))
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
        (peer, request) ->
            CompletableFuture.completedFuture(
                ReplicaReport.newBuilder()
                    .setTerm(admitRequest(request).getEngineTerm())
                    .setIncarnationId(host.incarnations().getLocal().getId())
                    .build()));
    handlers.register(
        RaftMethods.STORE_ATTACHMENT,
        (peer, request) ->
            admitRequest(request.getGroup())
                .getAttachments()
                .replicator()
                .storeAttachment(request));
    handlers.register(
        RaftMethods.READ_ATTACHMENT,
        (peer, request) ->
            callReplica(
                request.getGroup(),
                replica -> replica.getAttachments().replicator().readAttachment(request)));
    handlers.register(RaftMethods.TRUST_DISK, (peer, request) -> trustDisk(request));
    handlers.register(LeaderMethods.PROBE, (peer, request) -> answerProbe(request.getGroupId()));
  }

  private CompletableFuture<LeaderProbeResponse> answerProbe(int groupId) {
    Replica<?> replica = replicas.get(groupId);
    if (replica == null) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "node=" + host.nodeId() + " has no replica of group=" + groupId);
    }
    return replica.answerProbe();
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
    Replica<?> replica = getReplica(message.getGroupId(), message.getSenderId());
    // While the log cannot be written, more messages would only add to its queue.
    if (message.getBodyCase() != PeerMessage.BodyCase.BODY_NOT_SET
        && host.sharedLog().findFailure().isEmpty()) {
      // Checked on the loop, so that no message takes effect after a report to the successor.
      replica.executeTask(
          () -> {
            if (!host.incarnations()
                .isSuperseded(message.getSenderId(), message.getIncarnationId())) {
              replica.handleMessage(message);
            }
          });
    }
  }

  private <T> CompletableFuture<T> callReplica(
      GroupRequest request, Function<Replica<?>, CompletableFuture<T>> handler) {
    Replica<?> replica = admitRequest(request);
    return CompletableFuture.<Replica<?>>completedFuture(replica)
        .thenComposeAsync(handler, replica.getLoop());
  }

  private Replica<?> admitRequest(GroupRequest request) {
    Replica<?> replica = getReplica(request.getGroupId(), request.getSenderId());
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

  private Replica<?> getReplica(int groupId, String senderId) {
    Replica<?> replica = replicas.get(groupId);
    if (replica == null || !replica.getContext().isPeer(senderId)) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "node=%s shares no group=%d with sender=%s; compare their cluster files"
              .formatted(host.nodeId(), groupId, senderId));
    }
    return replica;
  }

  /** Records the request durably on this node, because the coordinator may be the waiting group. */
  private CompletableFuture<TrustDiskResponse> trustDisk(TrustDiskRequest request) {
    if (request.getOperator().isBlank() || request.getReason().isBlank()) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "operator and reason must not be blank");
    }
    CompletableFuture<TrustDiskResponse.Builder> response =
        CompletableFuture.runAsync(() -> appendAuditLine(request), host.backgroundPool())
            .thenApply(unused -> TrustDiskResponse.newBuilder());
    for (Replica<?> replica : replicas.values()) {
      int groupId = replica.getContext().groupId();
      response =
          response.thenApplyAsync(
              builder -> replica.trustDisk() ? builder.addGroupIds(groupId) : builder,
              replica.getLoop());
    }
    return response.thenApply(TrustDiskResponse.Builder::build);
  }

  private synchronized void appendAuditLine(TrustDiskRequest request) {
    String line =
        "%s trust-disk node=%s operator=%s reason=%s"
            .formatted(
                Instant.ofEpochMilli(host.environment().getWallClockMillis()),
                host.nodeId(),
                request.getOperator(),
                request.getReason())
            .replaceAll("\\p{Cntrl}", " ");
    LOGGER.warn("{}", line);
    try (DiskFile file = host.disk().openFile(host.getAuditFile())) {
      file.write(file.getSize(), ByteString.copyFromUtf8(line + "\n").asReadOnlyByteBuffer());
      file.sync();
    }
  }
}
