package io.phasegate.harness.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.config.Address;
import io.phasegate.harness.protocol.HostProgress;
import io.phasegate.harness.protocol.RunProgress;
import io.phasegate.internal.rpc.Listener;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.rpc.Transport;
import io.phasegate.rpc.netty.NettyTransport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ProgressClientTest {
  private static final Duration RUN_TIMEOUT = Duration.ofHours(1);

  private final AtomicLong nowNanos = new AtomicLong();
  private final CountDownLatch barrierReached = new CountDownLatch(1);
  private final CompletableFuture<RunProgress> response = new CompletableFuture<>();
  private final ExecutorService timeline = Executors.newSingleThreadExecutor();
  private final Transport transport = new NettyTransport(1);
  private ProgressClient client;

  @BeforeEach
  void startSilentServer() {
    RpcHandlers handlers = new RpcHandlers();
    handlers.register(ProgressExchange.REPORT_PROGRESS, (peer, report) -> recordReport(report));
    Listener listener = transport.listen(new Address("127.0.0.1", 0), handlers);
    client =
        new ProgressClient(
            transport.openChannel(listener.getAddress()), 1, RUN_TIMEOUT, nowNanos::get);
  }

  private CompletableFuture<RunProgress> recordReport(HostProgress report) {
    if (report.getReachedCount() > 0) {
      barrierReached.countDown();
    }
    return response;
  }

  @AfterEach
  void closeClient() {
    timeline.shutdownNow();
    client.close();
    transport.close();
  }

  @Test
  void passesBarrierAfterServerTimeoutAndReportsFailure() throws Exception {
    Future<?> barrier =
        timeline.submit(
            () -> {
              client.waitForHosts();
              return null;
            });
    waitForServerTimeout();

    response.complete(RunProgress.newBuilder().setRevision(1).setReleasedCount(1).build());

    barrier.get();
    assertThat(client.findFailure()).contains("host 0 did not answer for 60s");
  }

  @Test
  void keepsNodesRunningUntilRunTimeoutWhileServerIsSilent() throws Exception {
    Future<Long> exitNanos =
        timeline.submit(
            () -> {
              client.leaveTimeline(/* recovered= */ false);
              return nowNanos.get();
            });
    waitForServerTimeout();

    nowNanos.addAndGet(RUN_TIMEOUT.toNanos());

    assertThat(exitNanos.get()).isGreaterThan(RUN_TIMEOUT.toNanos());
  }

  private void waitForServerTimeout() throws InterruptedException {
    barrierReached.await();
    nowNanos.addAndGet(ProgressClient.SERVER_TIMEOUT.toNanos());
    while (client.findFailure().isEmpty()) {
      Thread.sleep(100);
    }
  }
}
