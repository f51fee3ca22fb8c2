package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.LeaseTerms;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.ThrottleChange;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The budget's whole loop: short stops, latency reports and lease terms. */
class BudgetTest extends AccountFixture {
  private static final double INITIAL_CONCURRENCY = 0.3;
  private static final int ROW_COUNT = 3000;
  private static final int SLOWDOWN_FACTOR = 200;

  private final List<Double> leaseConcurrencies = new ArrayList<>();
  private Application<AccountV2> application;

  /** The rate limit makes the backfill of few rows last for the whole test. */
  @BeforeEach
  void startBackfill() {
    Application<AccountV1> loader = startApplication("old", OLD_BUILD);
    simulation.awaitResult(
        Futures.collectResults(
            IntStream.range(0, ROW_COUNT)
                .mapToObj(index -> loader.table.putAsync("key-" + index, new AccountV1(index, "")))
                .toList()));
    cluster.startChange(FORMAT, 2);
    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setThrottle(ThrottleChange.newBuilder().setFormat(FORMAT).setMaxRecordsPerSecond(60)));
    loader.stop();
    application = startApplication("new", DUAL_BUILD);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATING);
    simulation
        .getNetwork()
        .addCallObserver(
            call ->
                call.response()
                    .thenAccept(
                        response -> {
                          if (response instanceof LeaseTerms terms && !terms.getRevoked()) {
                            leaseConcurrencies.add(terms.getConcurrency());
                          }
                        }));
  }

  @Test
  void fallsIfBatchesDelayClients() {
    slowNodesAfterEachScan();

    runReads(application.table::getAsync);

    assertThat(getLatestConcurrency()).isLessThan(INITIAL_CONCURRENCY);
  }

  @Test
  void fallsIfOnlyANodeSeesTheDelay() {
    slowNodesAfterEachScan();

    runReads(
        key ->
            cluster
                .getStores()
                .getTable()
                .getRow(
                    GetRowRequest.newBuilder()
                        .setHeader(
                            RequestHeader.newBuilder().setEpoch(Integer.MAX_VALUE).setSessionId(1))
                        .setFormat(FORMAT)
                        .setKey("absent-" + key)
                        .build()));

    assertThat(getLatestConcurrency()).isLessThan(INITIAL_CONCURRENCY);
  }

  @Test
  void risesBesideSlownessWithAnotherCause() {
    setSlowdownFactor(SLOWDOWN_FACTOR);

    runReads(application.table::getAsync);

    assertThat(getLatestConcurrency()).isGreaterThan(1);
  }

  private void slowNodesAfterEachScan() {
    SimulatedProcess timer = simulation.startProcess("timer");
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.request() instanceof ScanRequest) {
                setSlowdownFactor(SLOWDOWN_FACTOR);
                timer.schedule(Duration.ofMillis(40), () -> setSlowdownFactor(1));
              }
            });
  }

  private void setSlowdownFactor(int factor) {
    cluster.getNodes().stream()
        .filter(node -> node.getId().startsWith("table"))
        .forEach(node -> node.getProcess().setSlowdownFactor(factor));
  }

  /** Calls {@code reader} 2,000 times a second for 40 s, beside light traffic of a client. */
  private void runReads(Consumer<String> reader) {
    for (int index = 0; index < 80_000; index++) {
      reader.accept("key-" + index % ROW_COUNT);
      if (index % 500 == 0) {
        application.table.getAsync("key-0");
      }
      simulation.runFor(Duration.ofNanos(500_000));
    }
  }

  private double getLatestConcurrency() {
    return leaseConcurrencies.get(leaseConcurrencies.size() - 1);
  }
}
