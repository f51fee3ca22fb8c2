package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.cache.Cache;
import io.phasegate.client.queue.MessageBatch;
import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.RowMutation;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What is stored is the value at the time of the call, although the caller reuses the object. */
class ValueSnapshotTest extends QueueFixture {
  record Mailing(List<String> recipients) {}

  private static final Format<Mailing> MAILING =
      Format.define("mailing", 1, JsonCodec.of(Mailing.class));

  private final Worker<Mailing> worker = new Worker<>(MAILING);
  private final Table<Mailing> table = worker.client.getTable(MAILING);
  private final List<String> buffer = new ArrayList<>();

  @Test
  void storesValueOfPutThatWaitsAndOfMutationThatIsSentLater() {
    RowMutation mutation = RowMutation.put(MAILING, "batch", refillBuffer("a"));
    table.putAsync("hot", refillBuffer("b"));
    CompletableFuture<WriteResult> waitingPut = table.putAsync("hot", refillBuffer("c"));
    buffer.clear();
    simulation.awaitResult(waitingPut).getOrThrow();
    simulation.awaitResult(worker.client.writeBatchAsync(List.of(mutation))).getOrThrow();

    assertThat(readRecipients("batch")).containsExactly("a");
    assertThat(readRecipients("hot")).containsExactly("c");
  }

  @Test
  void storesValuesOfBatchAndTransaction() {
    MessageBatch<Mailing> batch =
        worker.payments.createBatch(List.of(refillBuffer("a")), Duration.ZERO);
    buffer.clear();
    simulation.awaitResult(batch.sendAsync()).getOrThrow();
    Mailing first =
        worker
            .handleNextMessage(
                worker.payments,
                OPTIONS,
                message ->
                    message.runOnceAsync(
                        "row",
                        transaction -> {
                          transaction.put(table, "row", refillBuffer("b"));
                          transaction.enqueue(worker.receipts, refillBuffer("c"));
                          buffer.clear();
                          return CompletableFuture.allOf();
                        }))
            .getValue();

    assertThat(first.recipients()).containsExactly("a");
    assertThat(readRecipients("row")).containsExactly("b");
    assertThat(
            worker
                .handleNextMessage(worker.receipts, OPTIONS, QueueFixture::acknowledgeMessage)
                .getValue()
                .recipients())
        .containsExactly("c");
  }

  @Test
  void storesValueOfCacheEntry() {
    Cache<Mailing> cache = worker.client.getCache(MAILING);
    CompletableFuture<WriteResult> write = cache.setAsync("entry", refillBuffer("a"));
    buffer.clear();
    simulation.awaitResult(write).getOrThrow();

    assertThat(simulation.awaitResult(cache.getAsync("entry")).getOrThrow())
        .contains(new Mailing(List.of("a")));
  }

  private Mailing refillBuffer(String recipient) {
    buffer.clear();
    buffer.add(recipient);
    return new Mailing(buffer);
  }

  private List<String> readRecipients(String key) {
    return simulation.awaitResult(table.getAsync(key)).getOrThrow().orElseThrow().recipients();
  }
}
