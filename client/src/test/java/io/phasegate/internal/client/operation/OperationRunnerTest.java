package io.phasegate.internal.client.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FleetState;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class OperationRunnerTest {
  private static final Destination DESTINATION =
      new Destination(OperationType.TABLE_READ, "item", 0);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.startProcess("application");
  private final EpochTracker epochs = new EpochTracker(7);
  private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
  private final ClientMetrics metrics = new ClientMetrics(process, registry);
  private final OperationRunner runner =
      new OperationRunner(process, epochs, epochs::adoptState, metrics);

  record Item(String name) {}

  @Test
  void measuresElapsedTimeOfHandlerStep() {
    simulation.runFor(Duration.ofSeconds(60));
    CompletableFuture<String> step = new CompletableFuture<>();
    metrics.measureLatency(OperationType.HANDLER_STEP, () -> step);
    simulation.runFor(Duration.ofMillis(5));
    step.complete("done");

    assertThat(registry.get("phasegate.client.operations").timer().totalTime(TimeUnit.MILLISECONDS))
        .isBetween(4.0, 6.0);
  }

  @Test
  void adoptionWaitsForAttemptsOfEveryOlderEpochOnly() {
    CompletableFuture<String> oldAttempt = new CompletableFuture<>();
    runner.run(attempt -> oldAttempt);
    epochs.adoptState(createState(1));
    CompletableFuture<Void> adopted = epochs.adoptState(createState(2));
    runner.run(attempt -> new CompletableFuture<>());
    assertThat(adopted).isNotDone();

    oldAttempt.complete("done");

    assertThat(adopted).isCompleted();
  }

  @Test
  void passesFenceWithUnsupportedClusterVersionToSession() {
    FleetState fence = createState(5).toBuilder().setClusterVersion(Integer.MAX_VALUE).build();

    CompletableFuture<String> result =
        runner.run(
            attempt -> {
              ClusterVersions.checkStoredFence(fence);
              return CompletableFuture.completedFuture("written");
            });

    assertThatThrownBy(() -> simulation.awaitResult(result)).hasMessageContaining("NOT_ADMITTED");
    // This test's fence handler adopts every fence.
    assertThat(epochs.getState()).isEqualTo(fence);
  }

  @Test
  void startsCacheOperationOnlyAfterItsPrecondition() {
    CompletableFuture<Void> precondition = new CompletableFuture<>();
    runner.setCachePrecondition(() -> precondition);
    Operation<String> operation = attempt -> CompletableFuture.completedFuture("outdated");
    CompletableFuture<String> read =
        runner.run(new Destination(OperationType.CACHE_READ, "item", 0), operation);
    assertThat(runner.run(DESTINATION, operation)).isCompleted();

    epochs.refuseOperations(Failure.newBuilder().setCode(ErrorCode.CLUSTER_MISMATCH).build());
    precondition.complete(null);

    assertThatThrownBy(() -> simulation.awaitResult(read)).hasMessageContaining("CLUSTER_MISMATCH");
  }

  @Test
  void refusesOperationsBeyondLimitUntilOneCompletes() {
    CompletableFuture<String> response = new CompletableFuture<>();
    for (int index = 0; index < OperationLimiter.SLOT_COUNT / 2; index++) {
      assertThat(runner.runWithDeadline(DESTINATION, attempt -> response)).isNotDone();
    }

    assertThatThrownBy(
            () -> simulation.awaitResult(runner.runWithDeadline(DESTINATION, attempt -> response)))
        .isInstanceOfSatisfying(
            PhasegateException.class,
            failure -> {
              assertThat(failure.getCode()).isEqualTo(ErrorCode.OVERLOADED);
              assertThat(failure.isOutcomeUnknown()).isFalse();
            });

    response.complete("done");
    assertThat(runner.runWithDeadline(DESTINATION, attempt -> response))
        .isCompletedWithValue("done");
  }

  @Test
  void stalledStoreAndShardLeaveSlotsToHealthyShard() {
    for (int index = 0; index < OperationLimiter.SLOT_COUNT; index++) {
      runner.run(
          new Destination(OperationType.CACHE_WRITE, "item", index % 100),
          attempt -> new CompletableFuture<>());
      runner.run(DESTINATION, attempt -> new CompletableFuture<>());
    }
    Destination healthyShard = new Destination(OperationType.TABLE_READ, "item", 1);

    assertThat(runner.run(DESTINATION, attempt -> new CompletableFuture<>()))
        .isCompletedExceptionally();
    for (int index = 0; index < 2_000; index++) {
      assertThat(runner.run(healthyShard, attempt -> new CompletableFuture<>())).isNotDone();
    }
  }

  @Test
  void releasesEpochOfOperationThatThrows() {
    assertThat(
            runner.run(
                attempt -> {
                  throw new StackOverflowError();
                }))
        .isCompletedExceptionally();

    assertThat(epochs.adoptState(createState(1))).isCompleted();
  }

  @Test
  void repeatsRefusedOperationWithStateOfFence() {
    List<Long> attemptedEpochs = new ArrayList<>();

    CompletableFuture<String> result =
        runner.run(
            attempt -> {
              attemptedEpochs.add(attempt.header().getEpoch());
              FenceRules.checkEpoch(createState(5), attempt.header());
              return CompletableFuture.completedFuture("accepted");
            });

    assertThat(result).isCompletedWithValue("accepted");
    assertThat(attemptedEpochs).containsExactly(0L, 5L);
  }

  @Test
  void holdsNoEpochDuringBackoffAndRetriesInNewEpoch() {
    CompletableFuture<Long> result =
        runner.runWithRetries(
            DESTINATION,
            simulation::getNowNanos,
            attempt ->
                attempt.header().getEpoch() == 0
                    ? CompletableFuture.failedFuture(
                        new PhasegateException(ErrorCode.OVERLOADED, "shed"))
                    : CompletableFuture.completedFuture(attempt.header().getEpoch()),
            error -> -1L);

    assertThat(result).isNotDone();
    assertThat(epochs.adoptState(createState(1))).isCompleted();
    assertThat(simulation.awaitResult(result)).isEqualTo(1);
  }

  @Test
  void reportsUnknownOutcomeOfFirstAttemptWhenRetriesAreRefused() {
    PhasegateException refusal = new PhasegateException(ErrorCode.OVERLOADED, "shed");
    AtomicInteger attemptCount = new AtomicInteger();

    CompletableFuture<WriteResult> result =
        runner.runWithRetries(
            DESTINATION,
            simulation::getNowNanos,
            attempt ->
                CompletableFuture.failedFuture(
                    attemptCount.getAndIncrement() == 0 ? refusal.withUnknownOutcome() : refusal),
            WriteResult::fromError);

    assertThat(simulation.awaitResult(result))
        .isEqualTo(new WriteResult.Unknown(ErrorCode.OVERLOADED, "shed"));
  }

  @Test
  void repeatsConflictWithoutHoldingEpochUntilConflictLimit() {
    List<Long> attemptedEpochs = new ArrayList<>();

    CompletableFuture<String> result =
        runner.run(
            new Operation<>() {
              @Override
              public CompletableFuture<String> startAttempt(Attempt attempt) {
                attemptedEpochs.add(attempt.header().getEpoch());
                return CompletableFuture.completedFuture("hot");
              }

              @Override
              public Optional<String> findConflictingKey(String key) {
                return Optional.of(key);
              }
            });

    assertThat(epochs.adoptState(createState(1))).isCompleted();
    assertThatThrownBy(() -> simulation.awaitResult(result))
        .hasMessageStartingWith("OVERLOADED: the commit of key=hot");
    assertThat(attemptedEpochs).hasSize(RetryPolicy.MAX_CONFLICT_COUNT).startsWith(0L, 1L);
    assertThat(runner.closeAsync()).isCompleted();
  }

  @Test
  void stopsRetryingIfReplicaMapStaysSealed() {
    CompletableFuture<String> result =
        runner.run(
            attempt ->
                CompletableFuture.failedFuture(
                    new PhasegateException(ErrorCode.STALE_REPLICA_MAP, "sealed")));

    assertThatThrownBy(() -> simulation.awaitResult(result))
        .hasMessageStartingWith("STALE_REPLICA_MAP");
  }

  @Test
  void endsEachOperationAtItsOwnDeadlineAndHoldsItsEpochUntilTheResponse() {
    CompletableFuture<WriteResult> response = new CompletableFuture<>();
    CompletableFuture<WriteResult> first = runner.run(DESTINATION, attempt -> response);
    simulation.runFor(Duration.ofSeconds(20));
    CompletableFuture<WriteResult> second = runner.run(DESTINATION, attempt -> response);

    simulation.runFor(Duration.ofSeconds(41));
    assertThat(first.exceptionally(WriteResult::fromError).getNow(null))
        .isInstanceOfSatisfying(
            WriteResult.Unknown.class,
            unknown -> assertThat(unknown.code()).isEqualTo(ErrorCode.TIMEOUT));
    assertThat(second).isNotDone();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(second).isCompletedExceptionally();

    CompletableFuture<Void> adopted = epochs.adoptState(createState(1));
    assertThat(adopted).isNotDone();
    response.complete(new WriteResult.Acknowledged(1, 0, 1));
    assertThat(adopted).isCompleted();
  }

  @Test
  void refusalAfterPartialEffectHasUnknownOutcome() {
    FenceHandler refuseSession =
        fence -> {
          epochs.refuseOperations(Failure.newBuilder().setCode(ErrorCode.NOT_ADMITTED).build());
          return CompletableFuture.allOf();
        };
    Failure stale =
        Failure.newBuilder()
            .setCode(ErrorCode.STALE_EPOCH)
            .setFence(createState(5))
            .setOutcomeUnknown(true)
            .build();

    CompletableFuture<WriteResult> result =
        new OperationRunner(process, epochs, refuseSession, metrics)
            .run(attempt -> CompletableFuture.failedFuture(new PhasegateException(stale)));

    assertThat(result.exceptionally(WriteResult::fromError))
        .isCompletedWithValue(new WriteResult.Unknown(ErrorCode.NOT_ADMITTED, ""));
  }

  @Test
  void reportsEachLatencyAndConversionFailureInOneHeartbeat() {
    CompletableFuture<String> response = new CompletableFuture<>();
    process.schedule(Duration.ofMillis(3), () -> response.complete("done"));
    simulation.awaitResult(runner.run(DESTINATION, attempt -> response));
    Format<Item> format = Format.define("item", 1, JsonCodec.of(Item.class));
    assertThatThrownBy(
            () -> metrics.decodeRecord(format, Envelope.newBuilder().setVersion(1).build()))
        .hasMessageStartingWith("CONVERSION_FAILED");
    Heartbeat.Builder first = Heartbeat.newBuilder();
    Heartbeat.Builder second = Heartbeat.newBuilder();

    metrics.drainTo(first);
    metrics.drainTo(second);

    assertThat(first.getConversionFailureCountsMap()).isEqualTo(Map.of("item", 1));
    assertThat(first.getLatencies(0).getOperation()).isEqualTo("table-read");
    assertThat(first.getLatencies(0).getBucketCountsList()).containsExactly(1);
    assertThat(first.getLatencies(0).getBucketMicros(0)).isBetween(3000, 3030);
    assertThat(second.build()).isEqualTo(Heartbeat.getDefaultInstance());
    assertThat(registry.get("phasegate.client.operations").timer().count()).isEqualTo(1);
  }

  private static FleetState createState(long epoch) {
    return FleetState.newBuilder().setEpoch(epoch).build();
  }
}
