package io.phasegate.internal.node.backup;

import static java.util.Objects.requireNonNull;

import io.phasegate.internal.consensus.protocol.BackupManifest;
import io.phasegate.internal.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Downloads every group as of one restore point, or fails if a node loses its export. The snapshots
 * precede the restore point, so that the pause includes no disk I/O.
 */
final class BackupAttempt {
  private static final int MAX_CONCURRENT_DOWNLOADS = 4;

  private final ClusterCalls calls;
  private final List<ReplicaGroup> groups;
  private final List<RemoteExport> exports;
  private final Consumer<String> progressListener;
  private final AtomicReference<Throwable> firstFailure = new AtomicReference<>();

  BackupAttempt(ClusterCalls calls, List<ReplicaGroup> groups, Consumer<String> progressListener) {
    this.calls = calls;
    this.groups = groups;
    this.exports = groups.stream().map(group -> new RemoteExport(calls, group)).toList();
    this.progressListener = progressListener;
  }

  /** Returns the manifest's groups, placement and time. Completes only once no write is running. */
  CompletableFuture<BackupManifest.Builder> downloadGroups(
      BackupDirectory directory, Executor diskExecutor) {
    return calls
        .readPlacement()
        .thenCompose(unused -> createSnapshots())
        .thenCompose(unused -> calls.runWithRetries(() -> RestorePoint.create(calls, groups)))
        .thenCompose(
            point ->
                addLogs(point)
                    .thenCompose(unused -> downloadFiles(directory, diskExecutor))
                    .thenApply(unused -> createManifest(point)))
        .exceptionallyCompose(
            error -> {
              abortAttempt(error);
              return CompletableFuture.failedFuture(requireNonNull(firstFailure.get()));
            });
  }

  /** A snapshot reads all its files, so a node takes about one at a time. */
  private CompletableFuture<Void> createSnapshots() {
    progressListener.accept("Taking snapshots of groupCount=" + groups.size());
    return runInLanes(this::getPreferredLeaderId, RemoteExport::createSnapshot);
  }

  private CompletableFuture<Void> addLogs(RestorePoint point) {
    return runInLanes(
        this::getPreferredLeaderId,
        export -> export.addLog(requireNonNull(point.positions().get(export.getGroup()))));
  }

  private CompletableFuture<Void> downloadFiles(BackupDirectory directory, Executor diskExecutor) {
    progressListener.accept(
        "Downloading byteCount="
            + exports.stream()
                .mapToLong(export -> BackupDirectory.countBytes(export.getBackup()))
                .sum());
    return runInLanes(
        export -> exports.indexOf(export) % MAX_CONCURRENT_DOWNLOADS,
        export ->
            export
                .downloadFiles(directory, diskExecutor)
                .thenCompose(unused -> export.close().handle((response, error) -> export)));
  }

  private BackupManifest.Builder createManifest(RestorePoint point) {
    BackupManifest.Builder manifest =
        BackupManifest.newBuilder()
            .setTimeMillis(point.timeMillis())
            .setPlacement(point.placement());
    exports.forEach(export -> manifest.putGroups(export.getGroup().getName(), export.getBackup()));
    return manifest;
  }

  private String getPreferredLeaderId(RemoteExport export) {
    return calls.listReplicas(export.getGroup()).get(0).id();
  }

  /** Runs {@code step} for each export, and in sequence for those with an equal lane. */
  private <K extends Comparable<K>> CompletableFuture<Void> runInLanes(
      Function<RemoteExport, K> laneSelector, Function<RemoteExport, CompletableFuture<?>> step) {
    Map<K, CompletableFuture<?>> lanes = new TreeMap<>();
    for (RemoteExport export : exports) {
      K lane = laneSelector.apply(export);
      lanes.put(
          lane,
          lanes
              .getOrDefault(lane, CompletableFuture.allOf())
              .thenCompose(unused -> export.getGroup().describeFailure(step.apply(export)))
              .whenComplete(
                  (unused, error) -> {
                    if (error != null) {
                      abortAttempt(error);
                    }
                  }));
    }
    return Futures.whenAllComplete(lanes.values());
  }

  private void abortAttempt(Throwable error) {
    if (firstFailure.compareAndSet(null, error)) {
      exports.forEach(RemoteExport::close);
    }
  }
}
