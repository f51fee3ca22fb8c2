package io.phasegate.internal.consensus;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.phasegate.internal.consensus.protocol.Chunk;
import io.phasegate.internal.consensus.protocol.ChunkRequest;
import io.phasegate.internal.consensus.protocol.ExportRequest;
import io.phasegate.internal.consensus.protocol.ExportStatus;
import io.phasegate.internal.consensus.protocol.LogPosition;
import io.phasegate.internal.consensus.protocol.PauseRequest;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.Empty;
import io.phasegate.rpc.Role;
import java.time.Duration;
import java.util.Set;

/** The remote methods of {@code backup.proto}. They need the cluster version ONLINE_BACKUP. */
public final class BackupMethods {
  /** The leader's next tick, up to 100 ms later, appends the commands of an expired pause. */
  public static final Duration MAX_PAUSE = Duration.ofMillis(350);

  /** The minimum time between the starts of two pauses of one leader. */
  public static final Duration MIN_PAUSE_INTERVAL = Duration.ofSeconds(1);

  /** An export is deleted after at least this time without a call. */
  public static final Duration EXPORT_IDLE_TIMEOUT = Duration.ofSeconds(20);

  /** Starts the leader's snapshot. Idempotent. */
  public static final RpcMethod<ExportRequest, Empty> OPEN_EXPORT =
      defineMethod(
          130, "backup.openExport", ExportRequest.parser(), Empty.parser(), Priority.CONTROL);

  /** Fails with NOT_FOUND if the export is lost or has failed. Its node need no longer lead. */
  public static final RpcMethod<ExportRequest, ExportStatus> POLL_EXPORT =
      defineMethod(
          131,
          "backup.pollExport",
          ExportRequest.parser(),
          ExportStatus.parser(),
          Priority.CONTROL);

  public static final RpcMethod<ChunkRequest, Chunk> READ_CHUNK =
      defineMethod(
          132, "backup.readChunk", ChunkRequest.parser(), Chunk.parser(), Priority.BACKGROUND);

  public static final RpcMethod<ExportRequest, Empty> CLOSE_EXPORT =
      defineMethod(
          133, "backup.closeExport", ExportRequest.parser(), Empty.parser(), Priority.CONTROL);

  /** Makes the leader queue its commands for at most {@link #MAX_PAUSE}. Reads continue. */
  public static final RpcMethod<PauseRequest, Empty> PAUSE_APPENDS =
      defineMethod(
          134, "backup.pauseAppends", PauseRequest.parser(), Empty.parser(), Priority.CONTROL);

  /** Returns the group's last entry, if it has had no later one since the pause began. */
  public static final RpcMethod<PauseRequest, LogPosition> RESUME_APPENDS =
      defineMethod(
          135,
          "backup.resumeAppends",
          PauseRequest.parser(),
          LogPosition.parser(),
          Priority.CONTROL);

  private BackupMethods() {}

  private static <Q extends MessageLite, R extends MessageLite> RpcMethod<Q, R> defineMethod(
      int id, String name, Parser<Q> requestParser, Parser<R> responseParser, Priority priority) {
    return new RpcMethod<>(
        id, name, requestParser, responseParser, priority, Set.of(Role.OPERATOR));
  }
}
