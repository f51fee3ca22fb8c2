package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.Phasegate;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Other calls complete while application code is stalled in more calls than there are I/O threads.
 */
class ApplicationCodeTest {
  record ItemV1(String name) {}

  record Item(String name, int count) {}

  record Note(String text) {}

  private static final int STALLED_CALL_COUNT = 32;
  private static final String STALLING_NAME = "stalling-item";
  private static final Note NOTE_VALUE = new Note("text");
  private static final Format<Note> NOTE = Format.define("note", 1, JsonCodec.of(Note.class));
  private static final Format<Note> CARD = Format.define("card", 1, JsonCodec.of(Note.class));
  private static final Format<ItemV1> OLD_ITEM =
      Format.define("item", 1, JsonCodec.of(ItemV1.class));
  private static final Format<Item> ITEM =
      OLD_ITEM.addVersion(
          2,
          JsonCodec.of(Item.class),
          item ->
              new Item(
                  item.name().equals(STALLING_NAME) ? stallThread(item.name()) : item.name(), 0),
          item -> new ItemV1(item.name()));
  private static final Semaphore STALLED_CALLS = new Semaphore(0);
  private static final Semaphore RESUMPTIONS = new Semaphore(0);

  private static volatile boolean stalling;
  private static TestCluster cluster;
  private static Phasegate client;
  private static Table<Note> notes;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = TestCluster.start(directory);
    try (Phasegate oldBuild = createBuilder("1").format(OLD_ITEM).connect()) {
      for (String key : listKeys()) {
        oldBuild.getTable(OLD_ITEM).put(key, new ItemV1(STALLING_NAME)).getOrThrow();
        oldBuild.getCache(OLD_ITEM).set(key, new ItemV1(STALLING_NAME)).getOrThrow();
      }
    }
    client = createBuilder("2").format(ITEM).cacheBinding(NOTE, CARD, "card:").connect();
    notes = client.getTable(NOTE);
    listKeys().forEach(key -> notes.put(key, NOTE_VALUE).getOrThrow());
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void completesCallsBesideStalledTableConverter() throws Exception {
    checkIsolation(client.getTable(ITEM)::getAsync);
  }

  @Test
  void completesCallsBesideStalledCacheConverter() throws Exception {
    checkIsolation(client.getCache(ITEM)::getAsync);
  }

  @Test
  void completesCallsBesideStalledDerive() throws Exception {
    checkIsolation(
        client.getReadThroughCache(NOTE, CARD, "card:", note -> stallThread(note))::getAsync);
  }

  @Test
  void completesCallsBesideStalledUpdateFunction() throws Exception {
    checkIsolation(key -> notes.updateAsync(key, note -> stallThread(note.orElseThrow())));
  }

  @Test
  void completesCallsBesideStalledCallbacks() throws Exception {
    Queue<Note> queue = client.getQueue(NOTE, "unconsumed");
    List<Function<String, CompletableFuture<?>>> calls =
        List.of(
            notes::getAsync,
            key -> notes.putAsync(key, NOTE_VALUE),
            key -> client.getCache(NOTE).setAsync(key, NOTE_VALUE),
            key -> queue.enqueueAsync(NOTE_VALUE));
    for (Function<String, CompletableFuture<?>> call : calls) {
      checkIsolation(key -> call.apply(key).thenApply(ApplicationCodeTest::stallThread));
    }
  }

  @Test
  void completesCallsBesideStalledAsynchronousHandlers() throws Exception {
    Queue<Note> queue = client.getQueue(NOTE, "consumed");
    queue.consumeAsync(
        ConsumerOptions.DEFAULT.withConcurrency(2 * STALLED_CALL_COUNT),
        message -> CompletableFuture.completedFuture(stallThread(message)));
    checkIsolation(key -> queue.enqueueAsync(NOTE_VALUE));
  }

  @Test
  void permitsBlockingCallsInMoreCallbacksThanThePoolHasThreads() throws Exception {
    CompletableFuture<?>[] reads =
        IntStream.range(0, 1_000)
            .mapToObj(
                index ->
                    notes
                        .getAsync("key-0")
                        .thenAccept(
                            unused -> assertThat(notes.get("key-1").getOrThrow()).isPresent()))
            .toArray(CompletableFuture<?>[]::new);

    awaitResult(CompletableFuture.allOf(reads));
  }

  private static void checkIsolation(Function<String, CompletableFuture<?>> stallingCall)
      throws Exception {
    stalling = true;
    // A callback runs on the thread that adds it if the call has already completed.
    List<CompletableFuture<?>> calls =
        listKeys().stream()
            .<CompletableFuture<?>>map(
                key ->
                    CompletableFuture.completedFuture(key)
                        .thenComposeAsync(stallingCall::apply, task -> new Thread(task).start()))
            .toList();
    try {
      assertThat(
              STALLED_CALLS.tryAcquire(
                  STALLED_CALL_COUNT, TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
          .as("all calls run their application code at once")
          .isTrue();
      awaitResult(notes.putAsync("unrelated", NOTE_VALUE)).getOrThrow();
      assertThat(awaitResult(notes.getAsync("unrelated")).getOrThrow()).contains(NOTE_VALUE);
      awaitResult(client.getCache(NOTE).getAsync("unrelated")).getOrThrow();
    } finally {
      stalling = false;
      RESUMPTIONS.release(STALLED_CALL_COUNT);
    }
    for (CompletableFuture<?> call : calls) {
      awaitResult(call);
    }
    TestCluster.waitUntil(() -> RESUMPTIONS.availablePermits() == 0);
  }

  private static <T> T stallThread(T value) {
    if (stalling) {
      STALLED_CALLS.release();
      RESUMPTIONS.acquireUninterruptibly();
    }
    return value;
  }

  private static <T> T awaitResult(CompletableFuture<T> future) throws Exception {
    return future.get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  private static List<String> listKeys() {
    return IntStream.range(0, STALLED_CALL_COUNT).mapToObj(index -> "key-" + index).toList();
  }

  private static Phasegate.Builder createBuilder(String buildName) {
    return Phasegate.builder().cluster(cluster.config).service("web").buildName(buildName);
  }
}
