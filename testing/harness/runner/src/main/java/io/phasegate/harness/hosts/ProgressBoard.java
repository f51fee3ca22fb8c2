package io.phasegate.harness.hosts;

import io.phasegate.harness.protocol.HostProgress;
import io.phasegate.harness.protocol.RunProgress;
import io.phasegate.harness.spec.Ranges;
import io.phasegate.internal.protocol.FleetStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Host 0's record of how far each other host is. Thread-safe. */
final class ProgressBoard {
  /** The silence after which barriers no longer wait for a host that has reported before. */
  static final Duration LOSS_TIMEOUT = Duration.ofSeconds(20);

  private record Report(int reachedCount, boolean recovered, long receivedNanos) {}

  private final int hostCount;
  private final LongSupplier nanoClock;
  private final Map<Integer, Report> reportsByHostIndex = new HashMap<>();
  private final List<CompletableFuture<RunProgress>> heldResponses = new ArrayList<>();
  private RunProgress progress = RunProgress.newBuilder().setRevision(1).build();

  ProgressBoard(int hostCount, LongSupplier nanoClock) {
    this.hostCount = hostCount;
    this.nanoClock = nanoClock;
  }

  synchronized CompletableFuture<RunProgress> recordReport(HostProgress report) {
    Ranges.checkRange("hostIndex", report.getHostIndex(), 1, hostCount - 1);
    reportsByHostIndex.merge(
        report.getHostIndex(),
        new Report(report.getReachedCount(), report.getRecovered(), nanoClock.getAsLong()),
        (earlier, later) ->
            new Report(
                Math.max(earlier.reachedCount, later.reachedCount),
                later.recovered,
                later.receivedNanos));
    if (report.getKnownRevision() < progress.getRevision()) {
      return CompletableFuture.completedFuture(progress);
    }
    CompletableFuture<RunProgress> response = new CompletableFuture<>();
    heldResponses.add(response);
    return response;
  }

  /** Returns the hosts that have reached fewer than {@code barrierCount} and are not lost. */
  synchronized List<Integer> listLateHosts(int barrierCount) {
    return IntStream.range(1, hostCount)
        .filter(
            hostIndex -> {
              Report report = reportsByHostIndex.get(hostIndex);
              return report == null || (report.reachedCount < barrierCount && !isLost(hostIndex));
            })
        .boxed()
        .toList();
  }

  synchronized boolean isRecovered(int hostIndex) {
    Report report = reportsByHostIndex.get(hostIndex);
    return report != null && report.recovered && !isLost(hostIndex);
  }

  synchronized boolean isLost(int hostIndex) {
    Report report = reportsByHostIndex.get(hostIndex);
    return report != null && nanoClock.getAsLong() - report.receivedNanos > LOSS_TIMEOUT.toNanos();
  }

  synchronized void restartLossTimeouts() {
    reportsByHostIndex.replaceAll(
        (hostIndex, report) ->
            new Report(report.reachedCount, report.recovered, nanoClock.getAsLong()));
  }

  synchronized void releaseBarrier(int barrierCount) {
    publishProgress(progress.toBuilder().setReleasedCount(barrierCount));
  }

  synchronized void publishEnd() {
    publishProgress(progress.toBuilder().setEnded(true));
  }

  /** Publishes the parts of {@code status} that change only with a step or an election. */
  synchronized void publishStatus(FleetStatus status) {
    FleetStatus.Builder phases =
        FleetStatus.newBuilder()
            .setCompletedEpoch(status.getCompletedEpoch())
            .setLeaderNodeId(status.getLeaderNodeId());
    status
        .getChangesList()
        .forEach(change -> phases.addChangesBuilder().setChange(change.getChange()));
    if (!phases.build().equals(progress.getStatus())) {
      publishProgress(progress.toBuilder().setStatus(phases));
    }
  }

  private void publishProgress(RunProgress.Builder changed) {
    progress = changed.setRevision(progress.getRevision() + 1).build();
    completeHeldResponses();
  }

  /** Answers the waiting hosts, each of which then reports again. */
  synchronized void completeHeldResponses() {
    heldResponses.forEach(response -> response.complete(progress));
    heldResponses.clear();
  }
}
