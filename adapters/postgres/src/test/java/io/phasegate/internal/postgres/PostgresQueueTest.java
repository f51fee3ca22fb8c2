package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.QueueFixtures.createEnqueue;
import static io.phasegate.store.conformance.QueueFixtures.createReceive;
import static io.phasegate.store.conformance.QueueFixtures.getPayloads;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.store.QueueStore;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.AwaitMessagesRequest;
import io.phasegate.protocol.AwaitMessagesResponse;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EnqueueRequest;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.ListDeadLettersRequest;
import io.phasegate.protocol.ProducerId;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.ReceiveResponse;
import io.phasegate.protocol.ReceivedMessage;
import io.phasegate.protocol.SettleRequest;
import io.phasegate.protocol.Settlement;
import io.phasegate.protocol.StoreKind;
import io.phasegate.store.conformance.QueueConformance;
import io.phasegate.store.conformance.QueueFixtures;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class PostgresQueueTest extends QueueConformance {
  @TempDir static Path directory;

  @RegisterExtension
  static final PostgresExtension POSTGRES = new PostgresExtension(() -> directory);

  @Override
  protected QueueStore getStore() {
    return POSTGRES.queue;
  }

  @Override
  protected <T> T awaitResult(CompletableFuture<T> future) {
    return TestDatabase.awaitResult(future);
  }

  @Override
  protected void advanceTime(Duration duration) {
    new CompletableFuture<Boolean>()
        .completeOnTimeout(true, duration.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  @Test
  void refusesQueueBeyondLimitUntilOneIsRemoved() throws Exception {
    enqueuePayloads("1");
    POSTGRES.database.executeSql(
        "INSERT INTO phasegate.partitions SELECT 'cart', generate_series(2, 1024)");
    EnqueueRequest.Builder added = createEnqueue(openProducer(), 0, "2");
    added.getPartitionBuilder().setQueue("added");

    assertFailure(getStore().enqueueMessages(added.build()), ErrorCode.LIMIT_EXCEEDED);
    enqueuePayloads("3");
    QueuePartition removed = added.getPartition().toBuilder().setQueue("2").build();
    awaitResult(getStore().removeQueue(removed));
    awaitResult(getStore().enqueueMessages(added.build()));
    assertFailure(
        getStore().enqueueMessages(added.setPartition(removed).setFirstProducerSequence(1).build()),
        ErrorCode.LIMIT_EXCEEDED);
  }

  /** An outbox has such gaps if each transaction enqueues to two queues. */
  @Test
  void sharesCommitAmongRelayedMessagesWhoseSequencesHaveGaps() throws Exception {
    raiseFence(1, 1, 1);
    awaitResult(relayMessage(0));
    List<CompletableFuture<Empty>> results;
    try (Connection unused =
        POSTGRES.database.beginTransaction(
            "READ COMMITTED", "SELECT FROM phasegate.producers FOR UPDATE")) {
      // Each even sequence twice.
      results = IntStream.range(0, 100).mapToObj(index -> relayMessage(index - index % 2)).toList();
    }
    results.forEach(this::awaitResult);
    assertThat(POSTGRES.database.executeSql("SELECT DISTINCT xmin::text FROM phasegate.messages"))
        .hasSizeLessThan(25);

    IntStream.range(0, 100).mapToObj(this::relayMessage).toList().forEach(this::awaitResult);

    assertThat(getPayloads(receiveMessages(createReceive(1).setMaxCount(200))))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 100).mapToObj(Integer::toString).toList());
    assertThat(POSTGRES.database.executeSql("SELECT accepted_sequences FROM phasegate.producers"))
        .containsExactly("{[0,100)}");
  }

  private CompletableFuture<Empty> relayMessage(int sequence) {
    ProducerId outbox = ProducerId.newBuilder().setOutboxId(0).build();
    return getStore()
        .enqueueMessages(createEnqueue(outbox, sequence, Integer.toString(sequence)).build());
  }

  @Test
  void storesReasonThatDatabaseEncodingLacks() throws Exception {
    POSTGRES.database.executeSql(
        "CREATE DATABASE latin ENCODING LATIN1 LOCALE 'C' TEMPLATE template0");
    POSTGRES.queue.close();
    POSTGRES.queue =
        (QueueStore)
            POSTGRES.database.openStore(
                StoreKind.QUEUE,
                JsonNodeFactory.instance
                    .objectNode()
                    .put("url", POSTGRES.database.server.getUri() + "&dbname=latin"));
    enqueuePayloads("1");
    SettleRequest.Builder request =
        QueueFixtures.createSettlement(
            1, Settlement.Action.DEAD_LETTER, receiveMessages(createReceive(1)))
            .toBuilder();
    request.getSettlementsBuilder(0).setReason("5 € missing");

    awaitResult(getStore().settleMessages(request.build()));

    ListDeadLettersRequest listing =
        ListDeadLettersRequest.newBuilder()
            .setPartition(request.getPartition())
            .setMaxCount(1)
            .build();
    assertThat(awaitResult(getStore().listDeadLetters(listing)).getEntries(0).getReason())
        .isEqualTo("5 ? missing");
  }

  @Test
  void deliversMessageThatCommitsAfterLaterOneWasSettled() throws Exception {
    enqueuePayloads("1");
    TestDatabase database = POSTGRES.database;
    // Holds the enqueue of payload 2 between its insertion and its commit.
    database.executeSql(
        """
        CREATE TABLE commit_permits ();
        CREATE FUNCTION await_permit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          WHILE NOT EXISTS (SELECT FROM commit_permits) LOOP PERFORM pg_sleep(0.01); END LOOP;
          RETURN NULL;
        END $$;
        CREATE TRIGGER await_permit AFTER INSERT ON phasegate.messages
        FOR EACH ROW WHEN (NEW.payload = '2') EXECUTE FUNCTION await_permit()
        """);
    CompletableFuture<Empty> delayed =
        getStore().enqueueMessages(createEnqueue(openProducer(), 0, "2").build());
    TestDatabase.waitUntil(
        () ->
            !database
                .executeSql("SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
                .isEmpty());
    enqueuePayloads("3");
    List<ReceivedMessage> early = receiveMessages(createReceive(1));
    settleMessages(Settlement.Action.ACKNOWLEDGE, early);
    List<Long> settled = listSettledSequences();

    database.executeSql("INSERT INTO commit_permits DEFAULT VALUES");
    awaitResult(delayed);

    List<ReceivedMessage> late = receiveMessages(createReceive(1));
    assertThat(getPayloads(early)).containsExactly("1", "3");
    assertThat(getPayloads(late)).containsExactly("2");
    assertThat(late.get(0).getMessage().getSequence()).isGreaterThan(Collections.max(settled));
  }

  @Test
  void deliversBacklogAfterServerClockIsSetBack() throws Exception {
    enqueuePayloads("1");
    // The rows that a clock one hour ahead has written.
    POSTGRES.database.executeSql(
        """
        UPDATE phasegate.messages SET ready_at = ready_at + interval '1 hour';
        UPDATE phasegate.heartbeats SET queue_time = now() + interval '1 hour'
        """);
    assertThat(getPayloads(receiveMessages(createReceive(1)))).containsExactly("1");

    sendEnqueue(createEnqueue(openProducer(), 0, "2").setDelayMillis(1));
    awaitResult(getStore().getRecoveryState(0));

    TestDatabase.waitUntil(() -> getPayloads(receiveMessages(createReceive(1))).contains("2"));
  }

  @Test
  void assignsEachSequenceOnceToConcurrentConsumers() {
    enqueuePayloads(IntStream.range(0, 400).mapToObj(Integer::toString).toArray(String[]::new));

    List<CompletableFuture<ReceiveResponse>> responses =
        Stream.generate(() -> getStore().receiveMessages(createReceive(1).setMaxCount(5).build()))
            .limit(100)
            .toList();

    assertThat(
            responses.stream()
                .flatMap(response -> awaitResult(response).getMessagesList().stream())
                .map(received -> received.getMessage().getSequence()))
        .containsExactlyInAnyOrderElementsOf(LongStream.rangeClosed(1, 400).boxed().toList());
  }

  @Test
  void keepsMessagesSequencesAndHistoryThroughServerKill() throws Exception {
    raiseFence(1, 1, 1);
    EnqueueRequest.Builder enqueue = createEnqueue(openProducer(), 0, "1", "2");
    sendEnqueue(enqueue);
    receiveMessages(createReceive(1).setMaxCount(1));

    POSTGRES.database.server.restart();
    sendEnqueue(enqueue);

    assertThat(receiveMessages(createReceive(1)))
        .extracting(received -> received.getMessage().getSequence())
        .containsExactly(2L);
    assertThat(getStatus().getPendingCount()).isEqualTo(2);
  }

  @Test
  void deliversMessageOfTransactionWithoutWaitingForEarlierOne() throws Exception {
    createServedQueue();
    try (Connection earlier = beginEnqueue("REPEATABLE READ", 1, "a")) {
      try (Connection later = beginEnqueue("REPEATABLE READ", 1, "b")) {
        TestDatabase.executeSql(later, "COMMIT");
      }
      assertThat(getPayloads(receiveMessages(createReceive(1)))).containsExactly("b");
      TestDatabase.executeSql(earlier, "COMMIT");
    }

    assertThat(getPayloads(receiveMessages(createReceive(1)))).containsExactly("a");
    assertThat(POSTGRES.database.executeSql("SELECT queue FROM phasegate.outbox")).isEmpty();
  }

  @Test
  void letsNoMessageOfOlderEpochCommitAfterFence() throws Exception {
    createServedQueue();
    try (Connection stalled = beginEnqueue("READ COMMITTED", 1, "a")) {
      raiseFence(2, 1, 1);
      assertThat(stalled.isValid(60)).isFalse();
    }

    assertStoredInOutbox(/* epoch= */ 1);
  }

  @Test
  void usesOutboxInDatabaseFromWhichQueueHasMoved() throws Exception {
    createServedQueue();

    assertStoredInOutbox(Generations.getFirstEpoch(1));
  }

  @Test
  void usesOutboxInCopyOfDatabaseThatCoordinatorDoesNotUseForQueue() throws Exception {
    createServedQueue();
    POSTGRES.database.executeSql(
        "UPDATE phasegate.heartbeats SET run_id = 'original' WHERE store = 'QUEUE'");

    assertStoredInOutbox(/* epoch= */ 1);
  }

  @Test
  void countsDelayOfTransactionalMessageFromItsCommit() throws Exception {
    createServedQueue();
    try (Connection connection =
        POSTGRES.database.beginTransaction("READ COMMITTED", "SELECT pg_sleep(0.1)")) {
      TestDatabase.executeSql(connection, formatEnqueue(1, "a"));
      assertThat(
              TestDatabase.executeSql(
                  connection,
                  "SELECT ready_at >= now() + interval '0.1 s' FROM phasegate.messages"))
          .containsExactly("t");
    }
  }

  @Test
  void postponesMessageOfTransactionThatChangesManyCachedRows() throws Exception {
    createServedQueue();
    POSTGRES.database.executeSql(formatEnqueue(1, "a", /* minDelayMillis= */ 50));
    try (Connection connection =
        POSTGRES.database.beginTransaction("READ COMMITTED", formatEnqueue(1, "b", 50))) {
      TestDatabase.executeSql(
          connection,
          """
          CREATE TEMP TABLE earlier ON COMMIT DROP AS TABLE phasegate.messages;
          SELECT count(phasegate.record_change('items', key::text)::text) FROM generate_series(1, 600) key
          """);

      assertThat(
              TestDatabase.executeSql(
                  connection,
                  """
                  SELECT m.ready_at - e.ready_at FROM phasegate.messages m
                    JOIN earlier e USING (producer_id, producer_sequence) ORDER BY m.payload
                  """))
          .containsExactly("00:00:00", "00:00:00.1792");
    }
  }

  @Test
  void refusesWaitWithInvalidNameAndWakesOtherWaiter() {
    createServedQueue();
    AwaitMessagesRequest.Builder invalid = QueueFixtures.createAwait(10_000).toBuilder();
    invalid.getPartitionBuilder().setQueue("\0");
    CompletableFuture<AwaitMessagesResponse> waiting =
        getStore().awaitMessages(QueueFixtures.createAwait(10_000));

    assertFailure(getStore().awaitMessages(invalid.build()), ErrorCode.INVALID_ARGUMENT);
    enqueuePayloads("1");

    assertThat(awaitResult(waiting).getReady()).isTrue();
  }

  @Test
  void receivesMessagesThatArriveWhileItWaitsForAnotherReceive() throws Exception {
    enqueuePayloads("1");
    TestDatabase database = POSTGRES.database;
    List<CompletableFuture<ReceiveResponse>> responses;
    try (Connection unused =
        database.beginTransaction(
            "READ COMMITTED", "SELECT FROM phasegate.partitions FOR UPDATE")) {
      responses =
          Stream.generate(() -> getStore().receiveMessages(createReceive(1).build()))
              .limit(2)
              .toList();
      TestDatabase.waitUntil(
          () -> database.executeSql("SELECT pid FROM pg_locks WHERE NOT granted").size() == 2);
      enqueuePayloads("2", "3");
    }

    assertThat(
            responses.stream()
                .flatMap(response -> getPayloads(awaitResult(response).getMessagesList()).stream()))
        .containsExactlyInAnyOrder("1", "2", "3");
  }

  @Test
  void answersReceiveWithoutMessagesWhileManyOthersWait() throws Exception {
    enqueuePayloads("1");
    TestDatabase database = POSTGRES.database;
    JsonNode options =
        JsonNodeFactory.instance
            .objectNode()
            .put("url", database.server.getUri())
            .put("connections", 32);
    try (QueueStore store = (QueueStore) database.openStore(StoreKind.QUEUE, options)) {
      List<CompletableFuture<ReceiveResponse>> responses;
      try (Connection unused =
          database.beginTransaction(
              "READ COMMITTED", "SELECT FROM phasegate.partitions FOR UPDATE")) {
        responses =
            Stream.generate(() -> store.receiveMessages(createReceive(1).build()))
                .limit(32)
                .toList();
        TestDatabase.waitUntil(() -> responses.stream().anyMatch(CompletableFuture::isDone));
      }

      assertThat(
              responses.stream()
                  .flatMap(
                      response -> getPayloads(awaitResult(response).getMessagesList()).stream()))
          .containsExactly("1");
    }
  }

  /** Creates an empty queue, in a database that has the coordinator's heartbeat. */
  private void createServedQueue() {
    enqueuePayloads("first");
    settleMessages(Settlement.Action.ACKNOWLEDGE, receiveMessages(createReceive(1)));
    raiseFence(1, 1, 1);
    awaitResult(getStore().getRecoveryState(0));
    awaitResult(POSTGRES.table.getRecoveryState(0));
  }

  private static void assertStoredInOutbox(long epoch) throws SQLException {
    TestDatabase database = POSTGRES.database;
    assertThat(database.executeSql(formatEnqueue(epoch, "a"))).containsExactly("1");
    assertThat(database.executeSql("SELECT sequence FROM phasegate.outbox")).containsExactly("1");
    assertThat(database.executeSql("SELECT queue FROM phasegate.messages")).isEmpty();
  }

  private static Connection beginEnqueue(String isolationLevel, long epoch, String payload)
      throws SQLException {
    return POSTGRES.database.beginTransaction(isolationLevel, formatEnqueue(epoch, payload));
  }

  private static String formatEnqueue(long epoch, String payload) {
    return formatEnqueue(epoch, payload, /* minDelayMillis= */ 0);
  }

  private static String formatEnqueue(long epoch, String payload, long minDelayMillis) {
    return """
        SELECT first_sequence FROM phasegate.partitions, phasegate.add_messages(
          %d, (SELECT cluster_id FROM phasegate.heartbeats WHERE store = 'QUEUE'), %d,
          '{1}', '{%s}', '{NULL}', '{NULL}', ARRAY[format], ARRAY[queue], '{0}')
        """
        .formatted(epoch, minDelayMillis, payload);
  }
}
