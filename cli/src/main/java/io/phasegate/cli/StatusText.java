package io.phasegate.cli;

import io.phasegate.internal.membership.ChangePhases;
import io.phasegate.internal.protocol.BackfillProgress;
import io.phasegate.internal.protocol.Blocker;
import io.phasegate.internal.protocol.BuildStatus;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.ChangeStatus;
import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.Forecast;
import io.phasegate.internal.protocol.PassStatus;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.QueueStatus;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.protocol.UpgradeStatus;
import io.phasegate.internal.spi.RecordPasses;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.VersionLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Formats the fleet's status for a terminal. */
final class StatusText {
  private static final int MAX_BLOCKER_COUNT = 20;

  private StatusText() {}

  /** Returns the status of {@code selectedFormat}, or of all formats if it is empty. */
  static List<String> formatStatus(FleetStatus status, String selectedFormat) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "epoch %d (complete through %d), %d sessions, leader %s, cluster version %d"
            .formatted(
                status.getCommittedState().getEpoch(),
                status.getCompletedEpoch(),
                status.getSessionCount(),
                status.getLeaderNodeId(),
                status.getCommittedState().getClusterVersion()));
    addSection(
        lines,
        "Unready nodes",
        status.getUnreadyNodesList().stream()
            .map(node -> node.getNodeId() + ": " + node.getReason())
            .toList());
    addSection(
        lines,
        "Store errors",
        status.getStoreErrorsList().stream()
            .map(
                error ->
                    "%s shard %d: %s"
                        .formatted(error.getStore(), error.getShard(), error.getMessage()))
            .toList());
    addSection(lines, "Upgrade of Phasegate", formatUpgrade(status.getUpgrade()));
    addSection(lines, "Replica moves", PlacementText.formatProgress(status));
    addSection(lines, "Formats", formatVersions(status.getCommittedState(), selectedFormat));
    for (ChangeStatus change : status.getChangesList()) {
      lines.add("");
      lines.add(ChangePhases.describePhase(change));
      addIndentedLines(lines, formatProgress(change));
      if (change.hasForecast()) {
        addIndentedLines(lines, List.of(formatForecast(change.getForecast())));
      }
      addIndentedLines(lines, formatBlockers(change.getBlockersList()));
    }
    addSection(lines, "Blocking every advance", formatBlockers(status.getBlockersList()));
    addSection(
        lines,
        "Checks and jobs",
        status.getPassesList().stream().map(StatusText::formatPass).toList());
    addSection(
        lines,
        "Obsolete columns that cannot be dropped",
        List.copyOf(status.getCleanupErrorsMap().values()));
    addSection(lines, "Builds", formatBuilds(status.getBuildsList()));
    addSection(
        lines,
        "Codecs that can be deleted",
        status.getBuildsList().stream()
            .flatMap(
                build ->
                    build.getDeletableCodecsList().stream()
                        .map(
                            codecs ->
                                build.getBuild().getService() + ": " + formatCapability(codecs)))
            .distinct()
            .toList());
    addSection(
        lines, "Queues", status.getQueuesList().stream().map(StatusText::formatQueue).toList());
    addSection(
        lines,
        "Foreground p99",
        new TreeMap<>(status.getForegroundP99MicrosMap())
            .entrySet().stream()
                .map(
                    latency ->
                        "%s: %.2f ms".formatted(latency.getKey(), latency.getValue() / 1000.0))
                .toList());
    addSection(
        lines,
        "Stale writers",
        status.getStaleWritersList().stream()
            .map(
                writer ->
                    "session %x at epoch %d: %,d writes refused"
                        .formatted(
                            writer.getSessionId(), writer.getEpoch(), writer.getRefusedCount()))
            .toList());
    return lines;
  }

  private static List<String> formatUpgrade(UpgradeStatus upgrade) {
    if (upgrade.getStage() == UpgradeStatus.Stage.FINALIZED) {
      return List.of();
    }
    String summary =
        upgrade.getStage() == UpgradeStatus.Stage.FINALIZING
            ? "being finalized"
            : upgrade.getBlockersCount() > 0
                ? "not finalized, so a downgrade is possible"
                : "ready for `phasegate upgrade finalize`, after which no downgrade is possible";
    List<String> lines = new ArrayList<>();
    lines.add("to cluster version %d: %s".formatted(upgrade.getTargetVersion(), summary));
    lines.addAll(formatBlockers(upgrade.getBlockersList()));
    return lines;
  }

  static List<String> formatBlockers(List<Blocker> blockers) {
    List<String> lines = new ArrayList<>();
    for (Blocker blocker : blockers.subList(0, Math.min(blockers.size(), MAX_BLOCKER_COUNT))) {
      lines.add("waiting: " + blocker.getReason());
      if (!blocker.getService().isEmpty()) {
        lines.add(
            "  service %s, build %s, %d running%s"
                .formatted(
                    blocker.getService(),
                    blocker.getBuild(),
                    blocker.getMemberCount(),
                    blocker.getHost().isEmpty() ? "" : " on host " + blocker.getHost()));
      }
      if (!blocker.getNextAction().isEmpty()) {
        lines.add("  next: " + blocker.getNextAction());
      }
    }
    if (blockers.size() > MAX_BLOCKER_COUNT) {
      lines.add("and " + (blockers.size() - MAX_BLOCKER_COUNT) + " more, which --json lists");
    }
    return lines;
  }

  static String formatSeconds(long seconds) {
    if (seconds < 60) {
      return seconds + "s";
    }
    return seconds < 3600
        ? "%dm%02ds".formatted(seconds / 60, seconds % 60)
        : "%dh%02dm".formatted(seconds / 3600, seconds / 60 % 60);
  }

  private static List<String> formatVersions(FleetState state, String selectedFormat) {
    return new TreeMap<>(state.getFormatsMap())
        .entrySet().stream()
            .filter(format -> selectedFormat.isEmpty() || selectedFormat.equals(format.getKey()))
            .map(
                format ->
                    "%s: writes v%d, live versions %s"
                        .formatted(
                            format.getKey(),
                            format.getValue().getWriteVersion(),
                            format.getValue().getLiveVersionsList()))
            .toList();
  }

  private static List<String> formatProgress(ChangeStatus status) {
    if (status.getRecordCountsCount() == 0) {
      return List.of();
    }
    List<String> lines = new ArrayList<>();
    TreeMap<Integer, Long> recordCounts = new TreeMap<>(status.getRecordCountsMap());
    lines.add(
        recordCounts.entrySet().stream()
            .map(count -> "%,d in v%d".formatted(count.getValue(), count.getKey()))
            .collect(Collectors.joining(", ", "records: ", "")));
    long stagedCount = status.getBackfill().getStagedRecordCount();
    if (stagedCount > 0) {
      lines.add("staged: %,d of v%d".formatted(stagedCount, recordCounts.firstKey()));
    }
    int lowDiskShardCount = status.getBackfill().getLowDiskShardCount();
    if (lowDiskShardCount > 0) {
      lines.add(
          "not staged: %d shards lack disk space for a copy, and convert in place"
              .formatted(lowDiskShardCount));
    }
    Change change = status.getChange();
    if (change.getPhase() == Phase.MIGRATING || change.getPhase() == Phase.ROLLING_BACK) {
      Map<Integer, Long> remainingCounts =
          change.getPhase() == Phase.MIGRATING
              ? recordCounts.headMap(change.getTargetVersion())
              : recordCounts.tailMap(change.getTargetVersion());
      lines.add(
          formatBackfill(
              status.getBackfill(),
              sumCounts(remainingCounts) - (change.getPhase() == Phase.MIGRATING ? stagedCount : 0),
              sumCounts(recordCounts)));
    } else if (status.getBackfill().getRemainingRecordCount() > 0) {
      long remainingCount = status.getBackfill().getRemainingRecordCount();
      lines.add(formatBackfill(status.getBackfill(), remainingCount, remainingCount + stagedCount));
    }
    if (!status.getBackfill().getThrottleReason().isEmpty()) {
      lines.add("throttled: " + status.getBackfill().getThrottleReason());
    }
    return lines;
  }

  private static String formatBackfill(
      BackfillProgress backfill, long remainingCount, long totalCount) {
    long rate = backfill.getRecordsPerSecond();
    return "backfill: %d%%, %,d records/s, ETA %s, %d workers, %,d quarantined"
        .formatted(
            totalCount == 0 ? 100 : 100 * (totalCount - remainingCount) / totalCount,
            rate,
            formatEta(backfill),
            backfill.getWorkerCount(),
            backfill.getQuarantinedRecordCount());
  }

  private static String formatEta(BackfillProgress progress) {
    return progress.hasEtaSeconds() ? formatSeconds(progress.getEtaSeconds()) : "unknown";
  }

  private static String formatForecast(Forecast forecast) {
    List<String> waits = new ArrayList<>(forecast.getUncountedWaitsList());
    if (waits.isEmpty() || forecast.getRemainingSeconds() > 0) {
      waits.add(0, "about " + formatSeconds(Math.max(1, forecast.getRemainingSeconds())));
    }
    return "ends after: " + String.join(", plus ", waits);
  }

  private static long sumCounts(Map<Integer, Long> recordCounts) {
    return recordCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  private static List<String> formatBuilds(List<BuildStatus> builds) {
    TextTable table = new TextTable("SERVICE", "BUILD", "SESSIONS", "CLUSTER VERSIONS", "CODECS");
    for (BuildStatus status : builds) {
      ServiceBuild build = status.getBuild();
      table.addRow(
          build.getService(),
          build.getBuild(),
          status.getSessionCount(),
          build.hasClusterVersions()
              ? ClusterVersions.formatRange(build.getClusterVersions())
              : "-",
          build.getCapabilitiesList().stream()
              .map(StatusText::formatCapability)
              .collect(Collectors.joining(" ")));
    }
    return builds.isEmpty() ? List.of() : table.formatLines();
  }

  private static String formatPass(PassStatus status) {
    BackfillProgress progress = status.getProgress();
    return "%s: %s, %,d records, %,d quarantined%s%s"
        .formatted(
            RecordPasses.formatKey(status.getPass()),
            status.getFinished() ? "finished" : "unfinished",
            progress.getConvertedRecordCount(),
            progress.getQuarantinedRecordCount(),
            status.getFinished()
                ? ""
                : "; about %,d remain, %,d records/s, ETA %s"
                    .formatted(
                        progress.getRemainingRecordCount(),
                        progress.getRecordsPerSecond(),
                        formatEta(progress)),
            progress.getThrottleReason().isEmpty() ? "" : "; " + progress.getThrottleReason());
  }

  private static String formatQueue(QueueStatus queue) {
    return "%s %s: %,d pending, %,d dead letters%s%s"
        .formatted(
            queue.getFormat(),
            queue.getQueue(),
            queue.getPendingCount(),
            queue.getDeadLetterCount(),
            describeMissingConsumer(queue),
            new TreeMap<>(queue.getWaitingCountsMap())
                .entrySet().stream()
                    .map(group -> "; %,d wait for %s".formatted(group.getValue(), group.getKey()))
                    .collect(Collectors.joining()));
  }

  private static String describeMissingConsumer(QueueStatus queue) {
    if (!queue.getDecodable()) {
      return "; no running build can decode this format";
    }
    return queue.getConsumerServicesCount() == 0 ? "; no running build consumes it" : "";
  }

  private static String formatCapability(FormatCapability capability) {
    return capability.getFormat()
        + capability.getVersionsList().stream().map(VersionLayout::getVersion).toList();
  }

  private static void addSection(List<String> lines, String heading, List<String> body) {
    if (!body.isEmpty()) {
      lines.add("");
      lines.add(heading + ":");
      addIndentedLines(lines, body);
    }
  }

  private static void addIndentedLines(List<String> lines, List<String> body) {
    body.forEach(line -> lines.add("  " + line));
  }
}
