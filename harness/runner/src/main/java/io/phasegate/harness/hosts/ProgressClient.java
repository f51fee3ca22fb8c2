package io.phasegate.harness.hosts;

import io.phasegate.core.config.Address;
import io.phasegate.harness.process.RunFailure;
import io.phasegate.harness.protocol.HostProgress;
import io.phasegate.harness.protocol.RunProgress;
import io.phasegate.protocol.FleetStatus;
import io.phasegate.rpc.RpcChannel;
import io.phasegate.rpc.RpcHandlers;
import io.phasegate.rpc.Transport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The end of every host but host 0. Thread-safe. */
final class ProgressClient implements ProgressExchange {
  private static final Duration CALL_TIMEOUT = HEARTBEAT_INTERVAL.multipliedBy(3);
  private static final long RETRY_DELAY_MILLIS = 500;

  /** How long a waiting host tolerates the silence of host 0. */
  private static final Duration SERVER_TIMEOUT = Duration.ofMinutes(1);

  private final RpcChannel channel;
  private final HostProgress.Builder report;
  private RunProgress progress = RunProgress.getDefaultInstance();
  private long silenceStartNanos;
  private volatile boolean closed;

  ProgressClient(Transport transport, Address address, int hostIndex) {
    channel = transport.openChannel(address, new RpcHandlers());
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
    silenceStartNanos = System.nanoTime();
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
      throw new RunFailure(
          progress.getEnded()
              ? "host 0 ended the timeline"
              : "host 0 has not answered for " + SERVER_TIMEOUT.toSeconds() + "s");
    }
  }

  @Override
  public synchronized void leaveTimeline(boolean recovered) throws InterruptedException {
    report.setRecovered(recovered);
    reportAndWait(Integer.MAX_VALUE, () -> false);
  }

  private synchronized void reportAndWait(int barrierCount, BooleanSupplier isCancelled)
      throws InterruptedException {
    report.setReachedCount(Math.max(report.getReachedCount(), barrierCount));
    sendReport();
    silenceStartNanos = System.nanoTime();
    while (progress.getReleasedCount() < barrierCount
        && !isCancelled.getAsBoolean()
        && System.nanoTime() - silenceStartNanos < SERVER_TIMEOUT.toNanos()) {
      wait(HEARTBEAT_INTERVAL.toMillis());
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
