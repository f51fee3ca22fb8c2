package io.phasegate.internal.client.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.protocol.QueuePartition;
import io.phasegate.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SuspectIsolationTest {
  private static final Duration MAX_PAUSE = Duration.ofSeconds(3);
  private static final QueuePartition PARTITION = QueuePartition.getDefaultInstance();

  private final Simulation simulation = new Simulation(1);
  private final SuspectIsolation isolation =
      new SuspectIsolation(simulation.startProcess("worker"));
  private final Permits first = addConsumer();
  private final Permits second = addConsumer();

  @Test
  void pausesEveryConsumerOfTheSession() {
    startHandler(first);
    CompletableFuture<String> handling = new CompletableFuture<>();
    isolation.tryRunAlone(first, MAX_PAUSE, /* isLastAttempt= */ false, () -> handling);

    CompletableFuture<Integer> grant = second.acquire(PARTITION);
    CompletableFuture<Integer> laterGrant = addConsumer().acquire(PARTITION);

    assertThat(List.of(grant, laterGrant)).noneMatch(CompletableFuture::isDone);
    handling.complete("handled");
    assertThat(List.of(grant, laterGrant)).allMatch(CompletableFuture::isDone);
  }

  @Test
  void runsAnotherSuspectBesideOneThatOutlastsItsPause() {
    startHandler(first);
    isolation.tryRunAlone(first, MAX_PAUSE, /* isLastAttempt= */ false, CompletableFuture::new);
    simulation.runFor(MAX_PAUSE.multipliedBy(2));
    startHandler(second);

    assertThat(
            isolation.tryRunAlone(
                second,
                MAX_PAUSE,
                /* isLastAttempt= */ false,
                () -> CompletableFuture.completedFuture("handled")))
        .hasValueSatisfying(result -> assertThat(result).isCompletedWithValue("handled"));
  }

  @Test
  void runsNoOtherSuspectBesideALastAttempt() {
    startHandler(first);
    isolation.tryRunAlone(first, MAX_PAUSE, /* isLastAttempt= */ true, CompletableFuture::new);
    simulation.runFor(MAX_PAUSE.multipliedBy(2));
    startHandler(second);

    assertThat(
            isolation.tryRunAlone(
                second, MAX_PAUSE, /* isLastAttempt= */ false, CompletableFuture::new))
        .isEmpty();
  }

  @Test
  void runsConsumersForDurationOfPauseBeforeNextPause() {
    startHandler(first);
    CompletableFuture<String> handling = new CompletableFuture<>();
    isolation.tryRunAlone(first, MAX_PAUSE, /* isLastAttempt= */ false, () -> handling);
    simulation.runFor(Duration.ofSeconds(2));
    handling.complete("handled");
    startHandler(second);

    simulation.runFor(Duration.ofMillis(1_900));
    assertThat(
            isolation.tryRunAlone(
                second, MAX_PAUSE, /* isLastAttempt= */ false, CompletableFuture::new))
        .isEmpty();
    simulation.runFor(Duration.ofMillis(200));
    assertThat(
            isolation.tryRunAlone(
                second, MAX_PAUSE, /* isLastAttempt= */ false, CompletableFuture::new))
        .isPresent();
  }

  private Permits addConsumer() {
    Permits permits = new Permits(4, 1);
    isolation.addConsumer(permits);
    return permits;
  }

  private static void startHandler(Permits permits) {
    permits.recordHandlerStarts(permits.acquire(PARTITION).join());
  }
}
