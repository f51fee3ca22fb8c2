package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.Phasegate;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Message;
import io.phasegate.client.queue.MessageHandler;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.harness.servers.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The queue's database is restored, and the table's keeps the steps of the lost deliveries. */
class PostgresQueueRestoreTest {
  record Payment(int cents) {}

  private static final Format<Payment> PAYMENTS =
      Format.define("payments", 1, JsonCodec.of(Payment.class));

  @TempDir private Path directory;
  private PostgresServer queueServer;
  private PostgresCluster cluster;
  private Phasegate client;
  private Queue<Payment> queue;

  @BeforeEach
  void startCluster() throws Exception {
    ServerAssumptions.assumeServersInstalled();
    queueServer = PostgresServer.start(directory, ProcessBuilder::start, List.of());
    cluster = new PostgresCluster(directory, queueServer);
    client = cluster.createBuilder("1").format(PAYMENTS).connect();
    queue = client.getQueue(PAYMENTS, "jobs");
  }

  @AfterEach
  void stopCluster() throws Exception {
    for (AutoCloseable resource : new AutoCloseable[] {client, cluster, queueServer}) {
      if (resource != null) {
        resource.close();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, false", "1, true"})
  void runsStepOnceAndRemovesMessage(int deliveryCountInBackup, boolean waitsForWatermark)
      throws Exception {
    queue.enqueue(new Payment(1)).getOrThrow();
    if (deliveryCountInBackup > 0) {
      consumeUntil(
          "EXISTS (SELECT FROM phasegate.messages WHERE ready_at IS NULL)",
          ConsumerOptions.DEFAULT.withMaxAttempts(1),
          message -> {
            throw new IllegalStateException("the first delivery fails");
          });
      queryQueue("UPDATE phasegate.messages SET ready_at = now(), attempt_count = 0");
    }
    waitForHeartbeat();
    Path backup = queueServer.createBackup(directory);
    // The last lost delivery fences the delivery counts below its own.
    consumeAllMessages(
        message -> {
          insertPaymentRow(message);
          if (message.getAttemptCount() < 3) {
            throw new IllegalStateException("attemptCount=" + message.getAttemptCount() + " fails");
          }
        });
    if (waitsForWatermark) {
      TestCluster.waitUntil(() -> cluster.executeSql("TABLE phasegate.markers").isEmpty());
    }
    waitForHeartbeat();

    queueServer.restoreBackup(backup);
    consumeAllMessages(this::insertPaymentRow);

    assertThat(cluster.executeSql("TABLE phasegate.rows_payments")).hasSize(1);
    queue.enqueue(new Payment(2)).getOrThrow();
    consumeAllMessages(this::insertPaymentRow);
    assertThat(cluster.executeSql("TABLE phasegate.rows_payments")).hasSize(2);
  }

  @Test
  void runsEachStepOnceIfTableIsRestoredBeforeQueue() throws Exception {
    queue.enqueue(new Payment(1)).getOrThrow();
    consumeUntil(
        "EXISTS (SELECT FROM phasegate.messages WHERE ready_at IS NULL)",
        ConsumerOptions.DEFAULT.withMaxAttempts(1),
        message -> {
          insertPaymentRow(message);
          throw new IllegalStateException("the handler fails after its step");
        });
    queryQueue("UPDATE phasegate.messages SET ready_at = now(), attempt_count = 0");
    for (int cents = 2; cents <= 5; cents++) {
      queue.enqueue(new Payment(cents)).getOrThrow();
    }
    waitForHeartbeat();
    Path tableBackup = cluster.server.createBackup(directory);
    Path queueBackup = queueServer.createBackup(directory);
    consumeAllMessages(this::insertPaymentRow);
    waitForHeartbeat();

    cluster.server.restoreBackup(tableBackup);
    TestCluster.waitUntil(
        () ->
            !cluster
                .executeSql("SELECT source FROM phasegate.settled_ranges WHERE end_sequence > 5")
                .isEmpty());
    queueServer.restoreBackup(queueBackup);
    consumeAllMessages(this::insertPaymentRow);

    assertThat(cluster.executeSql("TABLE phasegate.rows_payments")).hasSize(5);
    assertThat(
            cluster.executeSql(
                "SELECT source FROM phasegate.retained_ranges WHERE end_sequence > 1"))
        .isEmpty();
  }

  @Test
  void deadLettersMessageOfFirstReleaseThatALostDeliveryMayHaveHandled() throws Exception {
    queue.enqueue(new Payment(1)).getOrThrow();
    queue.enqueue(new Payment(2), Duration.ofDays(1)).getOrThrow();
    waitForAssignedSequences();
    // Release 0.1.0 leaves the sequence to the first delivery.
    queryQueue("UPDATE phasegate.messages SET sequence = NULL");
    waitForHeartbeat();
    Path backup = queueServer.createBackup(directory);
    String noneIsDue =
        "NOT EXISTS (SELECT FROM phasegate.messages WHERE ready_at < now() + interval '1 hour')";
    consumeUntil(noneIsDue, ConsumerOptions.DEFAULT, this::insertPaymentRow);
    waitForHeartbeat();

    queueServer.restoreBackup(backup);
    resolveUnsequencedMessages("dead_letter");
    consumeUntil(noneIsDue, ConsumerOptions.DEFAULT, this::insertPaymentRow);

    assertThat(cluster.executeSql("TABLE phasegate.rows_payments")).hasSize(1);
    assertThat(cluster.nodes.runSuccessfully("dead-letters list payments jobs"))
        .containsOnlyOnce("the queue was restored without its table");
    cluster.nodes.runSuccessfully("dead-letters replay payments jobs --all");
    consumeUntil(noneIsDue, ConsumerOptions.DEFAULT, this::insertPaymentRow);
    assertThat(cluster.executeSql("TABLE phasegate.rows_payments")).hasSize(2);
  }

  @Test
  void deliversUnhandledMessageOfFirstReleaseAfterRestore() throws Exception {
    queue.enqueue(new Payment(1)).getOrThrow();
    waitForAssignedSequences();
    queryQueue("UPDATE phasegate.messages SET sequence = NULL");
    waitForHeartbeat();

    queueServer.restoreBackup(queueServer.createBackup(directory));
    resolveUnsequencedMessages("deliver");
    consumeUntil(
        "NOT EXISTS (SELECT FROM phasegate.messages WHERE ready_at IS NOT NULL)",
        ConsumerOptions.DEFAULT,
        this::insertPaymentRow);

    assertThat(cluster.executeSql("TABLE phasegate.rows_payments")).hasSize(1);
  }

  @Test
  void deliversMessageOfFirstReleaseAfterCrash() throws Exception {
    queue.enqueue(new Payment(1)).getOrThrow();
    waitForAssignedSequences();
    cluster.nodes.stopNode("coordinator-1");
    queryQueue(
        "UPDATE phasegate.messages SET sequence = NULL; UPDATE phasegate.heartbeats SET sequences_assigned = false");
    cluster.nodes.startNode("coordinator-1");
    waitForAssignedSequences();

    queueServer.restart();
    consumeAllMessages(this::insertPaymentRow);

    assertThat(cluster.executeSql("TABLE phasegate.rows_payments")).hasSize(1);
  }

  private void resolveUnsequencedMessages(String action) throws Exception {
    TestCluster.waitUntil(
        () -> cluster.nodes.runSuccessfully("status").contains("resolve_unsequenced_messages"));
    assertThat(
            queryQueue(
                "SELECT DISTINCT sequence IS NULL AND reason IS NULL FROM phasegate.messages"))
        .containsExactly("t");
    queryQueue("SELECT phasegate.resolve_unsequenced_messages('%s')".formatted(action));
  }

  private void waitForAssignedSequences() throws Exception {
    TestCluster.waitUntil(
        () -> queryQueue("SELECT sequences_assigned FROM phasegate.heartbeats").contains("t"));
  }

  private void insertPaymentRow(Message<Payment> message) throws Exception {
    Table<Payment> table = client.getTable(PAYMENTS);
    String key = UUID.randomUUID().toString();
    message.runOnce(key, transaction -> transaction.put(table, key, message.getValue()));
  }

  private void consumeAllMessages(MessageHandler<Payment> handler) throws Exception {
    consumeUntil(
        "NOT EXISTS (SELECT FROM phasegate.messages)",
        ConsumerOptions.DEFAULT.withRetryDelay(Duration.ofMillis(10)),
        handler);
  }

  private void consumeUntil(
      String sqlCondition, ConsumerOptions options, MessageHandler<Payment> handler)
      throws Exception {
    QueueConsumer consumer = queue.consume(options, handler);
    try (consumer) {
      TestCluster.waitUntil(() -> queryQueue("SELECT " + sqlCondition).contains("t"));
    }
  }

  private void waitForHeartbeat() throws Exception {
    String query = "SELECT max(heartbeat_count) FROM phasegate.heartbeats";
    long count = Long.parseLong(queryQueue(query).get(0));
    TestCluster.waitUntil(() -> Long.parseLong(queryQueue(query).get(0)) > count + 1);
  }

  private List<String> queryQueue(String sql) throws Exception {
    try (Connection connection = DriverManager.getConnection(queueServer.getUri())) {
      return PostgresCluster.executeSql(connection, sql);
    }
  }
}
