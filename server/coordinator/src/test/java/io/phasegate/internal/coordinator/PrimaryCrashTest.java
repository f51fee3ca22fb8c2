package io.phasegate.internal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.internal.spi.GrantedBatches;
import io.phasegate.internal.spi.PrimaryLease;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The simulated time for which a row write waits if a primary's machine is lost just after a
 * coordinator outage. The writer's session has not reconnected, so only the table gives it grants.
 */
class PrimaryCrashTest extends FleetFixture {
  /** MAX_INVALIDATION_BACKOFF of the client. */
  private static final Duration BACKOFF = Duration.ofMillis(50);

  /** TIMEOUT of the Redis adapter. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private final SimulatedProcess writer = simulation.startProcess("writer");
  private final PrimaryLease lease = new PrimaryLease(writer, this::adoptGrant);
  private final GrantedBatches batches =
      new GrantedBatches(writer, lease, 0, (grant, batch) -> callSilentServer());

  PrimaryCrashTest() {
    super(/* usesPrimaries= */ true);
    lease.setLeaseStore(table.getShardCount(), table::checkFence);
    startApplication("web", OLD_BUILD).hasHungOperation = true;
    simulation.runUntil(() -> primaries.installedGrantEpoch > 0, LONG_WAIT);
  }

  static Stream<Arguments> listDelays() {
    return Stream.of(Duration.ZERO, Duration.ofSeconds(2))
        .flatMap(
            connectDelay ->
                IntStream.of(0, 10, 60, 500)
                    .mapToObj(millis -> Arguments.of(connectDelay, Duration.ofMillis(millis))));
  }

  /**
   * @param connectDelay from the coordinators' start until the table answers them
   * @param crashDelay from the moment at which every coordinator is ready
   */
  @ParameterizedTest
  @MethodSource("listDelays")
  void delaysRowWriteByAtMostThreeSeconds(Duration connectDelay, Duration crashDelay) {
    killCoordinators();
    simulation.runFor(Duration.ofSeconds(3));
    table.recoveryStateDelay = Futures.createDelay(writer, connectDelay);
    CompletableFuture<Void> silence = new CompletableFuture<>();
    if (crashDelay.isZero()) {
      // The leader's first check is still in transit.
      primaries.resumption = silence;
    }
    COORDINATOR_HOSTS.forEach(this::startCoordinator);
    simulation.runUntil(
        () -> coordinators.values().stream().allMatch(node -> node.findUnreadyReason().isEmpty()),
        LONG_WAIT);
    simulation.runFor(crashDelay);

    primaries.resumption = silence;
    long crashNanos = simulation.getNowNanos();
    simulation.awaitResult(lease.confirmState().thenCompose(state -> invalidateEntry()));

    assertThat(Duration.ofNanos(simulation.getNowNanos() - crashNanos))
        .isBetween(PrimaryLease.EXPIRY_WAIT, Duration.ofSeconds(3));
  }

  private CompletableFuture<Void> invalidateEntry() {
    EntryBatch.Builder batch = EntryBatch.newBuilder();
    batch.addCommandsBuilder().setKind(EntryCommand.Kind.INVALIDATE);
    return batches
        .runBatch(batch.build())
        .thenAccept(response -> assertThat(response.getReplies(0).hasFailure()).isFalse())
        .exceptionallyCompose(
            error -> Futures.createDelay(writer, BACKOFF).thenCompose(unused -> invalidateEntry()));
  }

  private CompletableFuture<EntryBatchResponse> callSilentServer() {
    return Futures.createDelay(writer, CALL_TIMEOUT)
        .thenApply(
            unused -> {
              throw new PhasegateException(ErrorCode.TIMEOUT, "the server is silent");
            });
  }

  private void adoptGrant() {
    batches.failOutdatedBatches();
  }
}
