package io.phasegate.internal.postgres.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.postgres.queue.Waiters.Answer;
import io.phasegate.internal.postgres.queue.Waiters.Readiness;
import io.phasegate.internal.postgres.queue.Waiters.Waiter;
import io.phasegate.protocol.ConsumerProfile;
import io.phasegate.protocol.ConsumerRequirement;
import io.phasegate.protocol.QueuePartition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WaitersTest {
  private static final QueuePartition PARTITION = QueuePartition.getDefaultInstance();

  private final Waiters waiters = new Waiters();

  @Test
  void wakesAsManyOfTheNewestWaitersAsTheMessagesNeed() {
    addWaiter("main", 100);
    Waiter second = addWaiter("main", 100);
    Waiter third = addWaiter("main", 100);

    List<Answer> answers = waiters.removeAnswered(PARTITION, new Readiness(9, false, List.of()), 0);

    assertThat(answers).extracting(Answer::waiter).containsExactly(third, second);
    assertThat(answers)
        .allMatch(
            answer -> answer.response().getReady() && answer.response().getWaiterCount() == 2);
    assertThat(waiters.removeAll()).hasSize(1);
  }

  @Test
  void wakesWaiterOnlyAtItsDeadlineWhileReceiveIsRunning() {
    addWaiter("main", 100);
    Readiness receiving = new Readiness(9, true, List.of());

    assertThat(waiters.removeAnswered(PARTITION, receiving, 0)).isEmpty();
    assertThat(waiters.removeAnswered(PARTITION, receiving, 101))
        .extracting(answer -> answer.response().getReady())
        .containsExactly(true);
  }

  @Test
  void wakesOneWaiterThatMeetsRequirement() {
    addWaiter("debit", 100);
    Waiter capable = addWaiter("debit", 100);
    addWaiter("main", 100);
    ConsumerRequirement requirement = ConsumerRequirement.newBuilder().addSteps("debit").build();

    assertThat(waiters.removeAnswered(PARTITION, new Readiness(0, false, List.of(requirement)), 0))
        .extracting(Answer::waiter)
        .containsExactly(capable);
  }

  @Test
  void answersWaiterBeforeItsDeadlineAndForgetsItsPartition() {
    addWaiter("main", 100);
    Readiness empty = new Readiness(0, false, List.of());

    assertThat(waiters.removeAnswered(PARTITION, empty, 100)).isEmpty();
    assertThat(waiters.removeAnswered(PARTITION, empty, 101))
        .extracting(answer -> answer.response().getReady())
        .containsExactly(false);
    assertThat(waiters.listPartitions()).isEmpty();
  }

  private Waiter addWaiter(String step, long deadlineNanos) {
    Waiter waiter =
        new Waiter(
            ConsumerProfile.newBuilder().addSteps(step).build(),
            deadlineNanos,
            new CompletableFuture<>());
    waiters.addWaiter(PARTITION, waiter);
    return waiter;
  }
}
