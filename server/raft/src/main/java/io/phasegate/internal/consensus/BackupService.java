package io.phasegate.internal.consensus;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.consensus.protocol.ExportRequest;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Routes the calls of {@link BackupMethods}. The node holds the exports, so a complete one outlives
 * the move of its replica. Thread-safe.
 */
final class BackupService {
  private static final int MAX_EXPORTS_PER_GROUP = 8;
  private static final CompletableFuture<Empty> EMPTY_RESPONSE =
      CompletableFuture.completedFuture(Empty.getDefaultInstance());

  private final HostResources host;
  private final Map<Integer, Replica<?>> replicas;
  private final Map<Long, BackupExport> exports = new ConcurrentHashMap<>();

  BackupService(HostResources host, Map<Integer, Replica<?>> replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  void registerHandlers(RpcHandlers handlers) {
    handlers.register(
        BackupMethods.OPEN_EXPORT,
        (peer, request) ->
            callReplica(request.getGroupId(), replica -> openExport(replica, request)));
    handlers.register(
        BackupMethods.POLL_EXPORT,
        (peer, request) -> getExport(request.getExportId()).pollStatus(request));
    handlers.register(
        BackupMethods.READ_CHUNK,
        (peer, request) -> getExport(request.getSnapshotId()).readChunk(request));
    handlers.register(
        BackupMethods.CLOSE_EXPORT,
        (peer, request) -> {
          closeExport(request.getExportId());
          return EMPTY_RESPONSE;
        });
    handlers.register(
        BackupMethods.PAUSE_APPENDS,
        (peer, request) ->
            callReplica(
                request.getGroupId(),
                replica -> {
                  replica.getRole().requireLeader().pauseAppends(request.getPauseId());
                  return EMPTY_RESPONSE;
                }));
    handlers.register(
        BackupMethods.RESUME_APPENDS,
        (peer, request) ->
            callReplica(
                request.getGroupId(),
                replica -> replica.getRole().requireLeader().resumeAppends(request.getPauseId())));
  }

  private CompletableFuture<Empty> openExport(Replica<?> replica, ExportRequest request) {
    long exportId = request.getExportId();
    if (exports.containsKey(exportId)) {
      return EMPTY_RESPONSE;
    }
    if (exports.values().stream()
            .filter(export -> export.getGroupId() == request.getGroupId())
            .count()
        >= MAX_EXPORTS_PER_GROUP) {
      throw new PhasegateException(
          ErrorCode.OVERLOADED,
          "the group has maxBackupCount=" + MAX_EXPORTS_PER_GROUP + " running backups");
    }
    BackupExport export = replica.openBackupExport(exportId);
    exports.put(exportId, export);
    scheduleExpiry(exportId, export);
    return EMPTY_RESPONSE;
  }

  private void scheduleExpiry(long exportId, BackupExport export) {
    host.environment()
        .schedule(
            BackupMethods.EXPORT_IDLE_TIMEOUT,
            () -> {
              if (export.takeRecentUse()) {
                scheduleExpiry(exportId, export);
              } else {
                closeExport(exportId);
              }
            });
  }

  private void closeExport(long exportId) {
    BackupExport export = exports.remove(exportId);
    if (export != null) {
      export.close();
    }
  }

  private BackupExport getExport(long exportId) {
    BackupExport export = exports.get(exportId);
    if (export == null) {
      throw new PhasegateException(
          ErrorCode.NOT_FOUND,
          "node=%s has restarted, or exportId=%x has expired".formatted(host.nodeId(), exportId));
    }
    return export;
  }

  private <T> CompletableFuture<T> callReplica(
      int groupId, Function<Replica<?>, CompletableFuture<T>> handler) {
    Replica<?> replica = replicas.get(groupId);
    if (replica == null) {
      throw new PhasegateException(
          ErrorCode.NOT_LEADER, "node=" + host.nodeId() + " has no replica of group=" + groupId);
    }
    return CompletableFuture.<Replica<?>>completedFuture(replica)
        .thenComposeAsync(handler, replica.getContext().loop());
  }
}
