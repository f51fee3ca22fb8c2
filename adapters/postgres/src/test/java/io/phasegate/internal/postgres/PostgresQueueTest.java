package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.QueueFixtures.createEnqueue;
import static io.phasegate.store.conformance.QueueFixtures.createReceive;
import static io.phasegate.store.conformance.QueueFixtures.getPayloads;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.store.QueueStore;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EnqueueRequest;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.ListDeadLettersRequest;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.ReceiveResponse;
import io.phasegate.protocol.ReceivedMessage;
import io.phasegate.protocol.SettleRequest;
import io.phasegate.protocol.Settlement;
import io.phasegate.protocol.StoreKind;
import io.phasegate.store.conformance.QueueConformance;
import io.phasegate.store.conformance.QueueFixtures;
import java.nio.file.Path;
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
}
