package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.phasegate.cli.Ratings.TextRating;
import io.phasegate.client.Phasegate;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.DeadLetter;
import io.phasegate.client.queue.MessageBatch;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.queue.QueueConsumer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeadLettersCommandTest {
  private static final ConsumerOptions OPTIONS =
      ConsumerOptions.DEFAULT.withMaxAttempts(1).withErrorListener(failure -> {});

  @Test
  void listsDeadLettersAndReplaysThemByIdOrAll(@TempDir Path directory)
      throws IOException, InterruptedException {
    try (TestCluster cluster = TestCluster.start(directory);
        Phasegate client = cluster.connectClient("worker", Ratings.OLD_FORMAT)) {
      Queue<TextRating> queue = client.getQueue(Ratings.OLD_FORMAT, "reviews");
      List<String> messageIds = createDeadLetters(queue, 3);
      await()
          .atMost(TestCluster.TIMEOUT)
          .pollInterval(Duration.ofSeconds(1))
          .untilAsserted(
              () ->
                  assertThat(cluster.runSuccessfully("status"))
                      .contains("rating reviews: 0 pending, 3 dead letters"));

      assertThat(cluster.runSuccessfully("dead-letters list rating reviews"))
          .contains(messageIds)
          .contains("handler failed")
          .hasLineCount(4);
      assertThat(
              cluster
                  .runCommand("dead-letters list rating reviews --limit 2 --json")
                  .parseJson()
                  .findValuesAsText("messageId"))
          .isEqualTo(messageIds.subList(0, 2));

      cluster.runCommand("dead-letters replay rating reviews").expectExitCode(ExitCode.USAGE);
      assertThat(
              cluster.runSuccessfully(
                  "dead-letters replay rating reviews --id " + messageIds.get(1)))
          .contains("messageCount=1");
      assertThat(queue.getDeadLetters().list(10))
          .extracting(DeadLetter::messageId)
          .containsExactly(messageIds.get(0), messageIds.get(2));
      assertThat(cluster.runSuccessfully("dead-letters replay rating reviews --all"))
          .contains("messageCount=2");
      assertThat(cluster.runSuccessfully("history rating"))
          .contains("replayed messageCount=2 of queue=reviews");

      List<String> deliveredIds = new CopyOnWriteArrayList<>();
      try (QueueConsumer unused =
          queue.consume(OPTIONS, message -> deliveredIds.add(message.getId()))) {
        await().atMost(TestCluster.TIMEOUT).until(() -> deliveredIds.size() >= messageIds.size());
      }
      assertThat(deliveredIds).containsExactlyInAnyOrderElementsOf(messageIds);
    }
  }

  private static List<String> createDeadLetters(Queue<TextRating> queue, int messageCount) {
    MessageBatch<TextRating> batch =
        queue.createBatch(Collections.nCopies(messageCount, new TextRating("3")), Duration.ZERO);
    batch.send().getOrThrow();
    try (QueueConsumer unused =
        queue.consume(
            OPTIONS,
            message -> {
              throw new IllegalStateException("handler failed");
            })) {
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> queue.getDeadLetters().list(messageCount).size() == messageCount);
    }
    return batch.getMessageIds();
  }
}
