package io.phasegate.harness.hosts;

import io.phasegate.harness.process.RunFailure;
import io.phasegate.harness.protocol.HostProgress;
import io.phasegate.harness.protocol.RunProgress;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.rpc.RpcChannel;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The end of every host but host 0. Thread-safe. */
final class ProgressClient implements ProgressExchange {
  static final Duration CALL_TIMEOUT = HEARTBEAT_INTERVAL.multipliedBy(3);
  private static final long RETRY_DELAY_MILLIS = 500;

  /** The silence of host 0 that fails the run. This host continues, so that its nodes serve. */
  static final Duration SERVER_TIMEOUT = Duration.ofMinutes(1);

  private final RpcChannel channel;
  private final HostProgress.Builder report;
  private final LongSupplier nanoClock;
  private final long runDeadlineNanos;
  private RunProgress progress = RunProgress.getDefaultInstance();
  private long silenceStartNanos;
  private boolean serverTimedOut;
  private volatile boolean closed;

  ProgressClient(RpcChannel channel, int hostIndex, Duration runTimeout, LongSupplier nanoClock) {
    this.channel = channel;
    this.nanoClock = nanoClock;
    runDeadlineNanos = nanoClock.getAsLong() + runTimeout.toNanos();
    report = HostProgress.newBuilder().setHostIndex(hostIndex);
    reportContinuously();
  }

  private void reportContinuously() {
    if (!closed) {
      sendReport()
          .whenComplete(
              (unused, error) ->
                  CompletableFuture.delayedExecutor(
                          error == null ? 0 : RETRY_DELAY_MILLIS,
                          TimeUnit.MILLISECONDS,
                          Runnable::run)
                      .execute(this::reportContinuously));
    }
  }

  private synchronized CompletableFuture<Void> sendReport() {
    return channel
        .call(
            REPORT_PROGRESS, report.setKnownRevision(progress.getRevision()).build(), CALL_TIMEOUT)
        .thenAccept(this::recordResponse);
  }

  private synchronized void recordResponse(RunProgress response) {
    silenceStartNanos = nanoClock.getAsLong();
    if (response.getRevision() > progress.getRevision()) {
      progress = response;
      notifyAll();
    }
  }

  @Override
  public synchronized void waitForHosts() throws InterruptedException {
    int barrierCount = report.getReachedCount() + 1;
    reportAndWait(barrierCount, () -> progress.getEnded());
    if (progress.getReleasedCount() < barrierCount) {
      throw new RunFailure("host 0 ended the timeline");
    }
  }

  @Override
  public synchronized void leaveTimeline(boolean recovered) throws InterruptedException {
    report.setRecovered(recovered);
    reportAndWait(
        Integer.MAX_VALUE,
        () ->
            isServerSilent()
                && (progress.getEnded() || nanoClock.getAsLong() - runDeadlineNanos > 0));
  }

  @Override
  public synchronized Optional<String> findFailure() {
    return serverTimedOut
        ? Optional.of("host 0 did not answer for " + SERVER_TIMEOUT.toSeconds() + "s")
        : Optional.empty();
  }

  private boolean isServerSilent() {
    return nanoClock.getAsLong() - silenceStartNanos >= SERVER_TIMEOUT.toNanos();
  }

  private synchronized void reportAndWait(int barrierCount, BooleanSupplier isCancelled)
      throws InterruptedException {
    report.setReachedCount(Math.max(report.getReachedCount(), barrierCount));
    silenceStartNanos = nanoClock.getAsLong();
    sendReport();
    while (progress.getReleasedCount() < barrierCount && !isCancelled.getAsBoolean()) {
      wait(HEARTBEAT_INTERVAL.toMillis());
      serverTimedOut |= isServerSilent() && !progress.getEnded();
    }
  }

  @Override
  public synchronized CompletableFuture<FleetStatus> getStatus(
      Supplier<CompletableFuture<FleetStatus>> request) {
    return CompletableFuture.completedFuture(progress.getStatus());
  }

  @Override
  public void close() {
    closed = true;
    channel.close();
  }
}
