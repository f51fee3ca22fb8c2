package io.phasegate.harness.hosts;

import io.phasegate.core.config.Address;
import io.phasegate.harness.deployment.RunLog;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.rpc.Listener;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.rpc.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The end of host 0, which releases the barriers. */
final class ProgressServer implements ProgressExchange {
  private static final long POLL_INTERVAL_MILLIS = 20;
  private static final int POLLS_PER_PROGRESS_LINE = 500;
  private static final int MAX_PRINTED_HOSTS = 10;

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final ProgressBoard board;
  private final Listener listener;
  private final RunLog log;
  private int barrierCount;

  ProgressServer(Transport transport, Address address, int hostCount, RunLog log) {
    this.log = log;
    ProgressBoard newBoard = new ProgressBoard(hostCount, System::nanoTime);
    board = newBoard;
    RpcHandlers handlers = new RpcHandlers();
    handlers.register(REPORT_PROGRESS, (peer, report) -> newBoard.recordReport(report));
    listener = transport.listen(address, handlers);
    timer.scheduleWithFixedDelay(
        board::completeHeldResponses, 0, HEARTBEAT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public void waitForHosts() throws InterruptedException {
    int expectedCount = ++barrierCount;
    waitUntilEmpty("to complete the action", () -> board.listLateHosts(expectedCount));
    board.releaseBarrier(expectedCount);
  }

  @Override
  public void waitForLostHosts(List<Integer> hostIndexes) throws InterruptedException {
    waitForEach(
        "to be lost", hostIndexes, index -> board.isLost(index) || board.isRecovered(index));
  }

  @Override
  public void waitForRecoveredHosts(List<Integer> hostIndexes) throws InterruptedException {
    waitForEach("to recover", hostIndexes, board::isRecovered);
  }

  @Override
  public void waitForReconnectedHosts() throws InterruptedException {
    board.restartLossTimeouts();
    waitForHosts();
  }

  private void waitForEach(String purpose, List<Integer> hostIndexes, Predicate<Integer> condition)
      throws InterruptedException {
    waitUntilEmpty(purpose, () -> hostIndexes.stream().filter(condition.negate()).toList());
    waitForHosts();
  }

  private void waitUntilEmpty(String purpose, Supplier<List<Integer>> pendingHosts)
      throws InterruptedException {
    int pollCount = 0;
    for (List<Integer> hosts = pendingHosts.get(); !hosts.isEmpty(); hosts = pendingHosts.get()) {
      if (++pollCount % POLLS_PER_PROGRESS_LINE == 0) {
        log.printProgress(
            "Waiting for %d hosts %s: %s"
                .formatted(
                    hosts.size(), purpose, hosts.stream().limit(MAX_PRINTED_HOSTS).toList()));
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  @Override
  public CompletableFuture<FleetStatus> getStatus(
      Supplier<CompletableFuture<FleetStatus>> request) {
    return request
        .get()
        .thenApply(
            status -> {
              board.publishStatus(status);
              return status;
            });
  }

  @Override
  public void leaveTimeline(boolean recovered) throws InterruptedException {
    board.publishEnd();
    waitUntilEmpty("to stop their applications", () -> board.listLateHosts(Integer.MAX_VALUE));
    board.releaseBarrier(Integer.MAX_VALUE);
    // A host that is between two reports learns of the release from its next one.
    Thread.sleep(HEARTBEAT_INTERVAL.toMillis());
  }

  @Override
  public void close() {
    timer.shutdownNow();
    listener.close();
  }
}
