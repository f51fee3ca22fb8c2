package io.phasegate.internal.consensus;

import com.google.protobuf.BytesValue;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.phasegate.internal.consensus.protocol.Chunk;
import io.phasegate.internal.consensus.protocol.ChunkRequest;
import io.phasegate.internal.consensus.protocol.GroupRequest;
import io.phasegate.internal.consensus.protocol.NodePing;
import io.phasegate.internal.consensus.protocol.PeerMessage;
import io.phasegate.internal.consensus.protocol.ReadAttachmentRequest;
import io.phasegate.internal.consensus.protocol.ReplicaReport;
import io.phasegate.internal.consensus.protocol.SnapshotManifest;
import io.phasegate.internal.consensus.protocol.StoreAttachmentRequest;
import io.phasegate.internal.consensus.protocol.TrustDiskRequest;
import io.phasegate.internal.consensus.protocol.TrustDiskResponse;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.Empty;
import io.phasegate.rpc.Role;
import java.util.Set;

/** The remote methods of a {@link RaftHost}. Only {@link #TRUST_DISK} is not between replicas. */
public final class RaftMethods {
  /** Of these, {@link RaftService} accepts only the role of its own node. */
  private static final Set<Role> PEER_ROLES = Set.of(Role.TABLE, Role.QUEUE, Role.COORDINATOR);

  static final RpcMethod<PeerMessage, Empty> DELIVER_MESSAGE =
      definePeerMethod(100, "raft.deliverMessage", PeerMessage.parser(), Empty.parser());
  static final RpcMethod<NodePing, Empty> PING_NODE =
      definePeerMethod(101, "raft.pingNode", NodePing.parser(), Empty.parser());
  static final RpcMethod<GroupRequest, ReplicaReport> GET_REPORT =
      definePeerMethod(102, "raft.getReport", GroupRequest.parser(), ReplicaReport.parser());

  /** The leader commits a new entry, then reports. */
  static final RpcMethod<GroupRequest, ReplicaReport> COMMIT_EMPTY_ENTRY =
      definePeerMethod(103, "raft.commitEmptyEntry", GroupRequest.parser(), ReplicaReport.parser());

  static final RpcMethod<GroupRequest, SnapshotManifest> OPEN_SNAPSHOT =
      definePeerMethod(104, "raft.openSnapshot", GroupRequest.parser(), SnapshotManifest.parser());
  static final RpcMethod<ChunkRequest, Chunk> READ_CHUNK =
      definePeerMethod(105, "raft.readChunk", ChunkRequest.parser(), Chunk.parser());

  /** Reports only the term, which is 0 while the replica takes no part in Raft. */
  static final RpcMethod<GroupRequest, ReplicaReport> GET_TERM =
      definePeerMethod(108, "raft.getTerm", GroupRequest.parser(), ReplicaReport.parser());

  static final RpcMethod<StoreAttachmentRequest, Empty> STORE_ATTACHMENT =
      new RpcMethod<>(
          120,
          "raft.storeAttachment",
          StoreAttachmentRequest.parser(),
          Empty.parser(),
          Priority.BACKGROUND,
          PEER_ROLES);

  static final RpcMethod<ReadAttachmentRequest, BytesValue> READ_ATTACHMENT =
      new RpcMethod<>(
          121,
          "raft.readAttachment",
          ReadAttachmentRequest.parser(),
          BytesValue.parser(),
          Priority.BACKGROUND,
          PEER_ROLES);

  /** Ends the wait of a node's restarted replicas. Acknowledged writes may be lost. */
  public static final RpcMethod<TrustDiskRequest, TrustDiskResponse> TRUST_DISK =
      new RpcMethod<>(
          106,
          "raft.trustDisk",
          TrustDiskRequest.parser(),
          TrustDiskResponse.parser(),
          Priority.CONTROL,
          Set.of(Role.OPERATOR));

  private RaftMethods() {}

  private static <Q extends MessageLite, R extends MessageLite> RpcMethod<Q, R> definePeerMethod(
      int id, String name, Parser<Q> requestParser, Parser<R> responseParser) {
    return new RpcMethod<>(id, name, requestParser, responseParser, Priority.CONTROL, PEER_ROLES);
  }
}
