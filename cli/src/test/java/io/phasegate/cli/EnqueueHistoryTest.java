package io.phasegate.cli;

import static io.phasegate.cli.PostgresCluster.executeSql;
import static io.phasegate.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import io.phasegate.client.Phasegate;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Message;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.harness.servers.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the history of concurrent transactional enqueues through a change and crashes. */
@Tag("slow")
class EnqueueHistoryTest {
  record OrderV1(long id) {}

  record OrderV2(long number) {}

  private static final int SENDER_COUNT = 6;
  private static final int STAGE_COMMIT_COUNT = 200;
  private static final int MAX_UNHANDLED_COUNT = 500;
  private static final Format<OrderV2> ORDER =
      Format.define("order", 1, JsonCodec.of(OrderV1.class))
          .addVersion(
              2,
              JsonCodec.of(OrderV2.class),
              order -> new OrderV2(order.id()),
              order -> new OrderV1(order.number()));

  private final AtomicLong lastId = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private final Set<Long> committedIds = ConcurrentHashMap.newKeySet();
  private final Set<Long> unknownIds = ConcurrentHashMap.newKeySet();
  private final Map<String, Set<String>> contentsByMessageId = new ConcurrentHashMap<>();
  private final List<Future<?>> senders = new ArrayList<>();
  private volatile boolean stopped;

  /**
   * A committed transaction holds its permit until the queue "prompt" delivers its message. Senders
   * are several times as fast as a consumer, so this keeps the final backlog within what a consumer
   * has handled during the faults, on a machine of any speed.
   */
  private final Semaphore sendPermits = new Semaphore(MAX_UNHANDLED_COUNT);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void handlesEachMessageOfCommittedTransactionOnceAndNoOther(
      boolean sharesDatabase, @TempDir Path directory) throws Exception {
    ServerAssumptions.assumeServersInstalled();
    ExecutorService threads = Executors.newCachedThreadPool();
    try (PostgresServer ownServer =
            sharesDatabase
                ? null
                : PostgresServer.start(directory, ProcessBuilder::start, List.of());
        PostgresCluster cluster =
            new PostgresCluster(
                directory,
                ownServer,
                /* coordinatorCount= */ 1,
                PostgresCluster.formatCacheSettings(),
                /* acceptsDataLoss= */ false);
        HikariDataSource pool = new HikariDataSource()) {
      PostgresServer queueServer = ownServer == null ? cluster.server : ownServer;
      cluster.executeSql(
          "CREATE TABLE sent (id bigint); CREATE TABLE handled (queue text, id bigint)");
      cluster
          .nodes
          .connectClient("old", Format.define("order", 1, JsonCodec.of(OrderV1.class)))
          .close();
      cluster.nodes.runSuccessfully("retire old");
      pool.setJdbcUrl(cluster.server.getUri());
      pool.setMaximumPoolSize(4 * SENDER_COUNT);
      try (Phasegate client = cluster.createBuilder("1").format(ORDER).dataSource(pool).connect();
          QueueConsumer unused = startConsumer(client, "prompt", ORDER)) {
        for (int index = 0; index < SENDER_COUNT; index++) {
          senders.add(threads.submit(() -> sendOrders(client)));
        }
        injectFaults(cluster, queueServer);
        stopped = true;
        for (Future<?> sender : senders) {
          sender.get();
        }
        // The contract has converted the whole backlog, or this consumer could not decode it.
        try (Phasegate newClient =
                cluster.createBuilder("2").format(defineNewFormat()).dataSource(pool).connect();
            QueueConsumer unusedNew = startConsumer(newClient, "backlog", defineNewFormat())) {
          waitUntil(() -> isEmpty(cluster.server, "outbox") && isEmpty(queueServer, "messages"));
        }
      } catch (AssertionError e) {
        throw new AssertionError(
            e.getMessage() + "; " + formatRowCounts(cluster.server, queueServer), e);
      } finally {
        stopped = true;
        threads.shutdown();
      }
      checkHistory(cluster);
    }
  }

  private static Format<OrderV2> defineNewFormat() {
    return Format.define("order", 2, JsonCodec.of(OrderV2.class));
  }

  private void injectFaults(PostgresCluster cluster, PostgresServer queueServer) throws Exception {
    waitForCommits();
    cluster.nodes.stopNode("coordinator-1");
    waitForCommits();
    cluster.nodes.startNode("coordinator-1");
    assertThat(failureCount).hasValue(0);
    crashUnderLoad(cluster.server);
    waitForCommits();
    cluster.nodes.runSuccessfully("start order --to 2 --contract-after 1ms");
    cluster.nodes.runSuccessfully("wait order --until stable");
    waitForCommits();
    crashUnderLoad(queueServer);
    waitForCommits();
  }

  /** The further permits keep every sender in a transaction until the crash. */
  private void crashUnderLoad(PostgresServer server) throws Exception {
    sendPermits.release(STAGE_COMMIT_COUNT);
    server.restart();
  }

  private void waitForCommits() throws Exception {
    int minCount = committedIds.size() + STAGE_COMMIT_COUNT;
    waitUntil(() -> committedIds.size() >= minCount || senders.stream().anyMatch(Future::isDone));
  }

  private Void sendOrders(Phasegate client) throws InterruptedException {
    while (!stopped) {
      if (!sendPermits.tryAcquire(100, TimeUnit.MILLISECONDS)) {
        continue;
      }
      long id = lastId.incrementAndGet();
      try (Connection connection = startTransaction(client)) {
        executeSql(connection, "INSERT INTO sent VALUES (" + id + ")");
        client.getQueue(ORDER, "prompt").enqueue(new OrderV2(id)).getOrThrow();
        client.getQueue(ORDER, "backlog").enqueue(new OrderV2(id)).getOrThrow();
        if (id % 5 == 0) {
          connection.rollback();
        } else {
          unknownIds.add(id);
          connection.commit();
          committedIds.add(id);
          unknownIds.remove(id);
        }
      } catch (SQLException | PhasegateException e) {
        failureCount.incrementAndGet();
        System.err.println("failed transaction: " + e);
      }
      if (!committedIds.contains(id)) {
        sendPermits.release();
      }
    }
    return null;
  }

  private QueueConsumer startConsumer(Phasegate client, String queue, Format<OrderV2> format) {
    return client
        .getQueue(format, queue)
        .consume(
            ConsumerOptions.DEFAULT
                .withVisibilityTimeout(Duration.ofSeconds(5))
                .withMaxAttempts(Integer.MAX_VALUE),
            message -> handleMessage(client, queue, message));
  }

  private void handleMessage(Phasegate client, String queue, Message<OrderV2> message)
      throws SQLException {
    String content = "('%s', %d)".formatted(queue, message.getValue().number());
    boolean isFirstDelivery =
        contentsByMessageId
            .computeIfAbsent(message.getId(), unused -> ConcurrentHashMap.newKeySet())
            .add(content);
    if (isFirstDelivery && queue.equals("prompt")) {
      sendPermits.release();
    }
    try (Connection connection = startTransaction(client)) {
      if (message.claimOnce()) {
        executeSql(connection, "INSERT INTO handled VALUES " + content);
      }
      connection.commit();
    }
  }

  private void checkHistory(PostgresCluster cluster) throws SQLException {
    List<String> sentIds = cluster.executeSql("SELECT id FROM sent ORDER BY id");
    assertThat(
            sentIds.stream()
                .map(Long::valueOf)
                .filter(id -> !unknownIds.contains(id))
                .collect(Collectors.toSet()))
        .isEqualTo(committedIds);
    for (String queue : List.of("prompt", "backlog")) {
      assertThat(
              cluster.executeSql(
                  "SELECT id FROM handled WHERE queue = '%s' ORDER BY id".formatted(queue)))
          .isEqualTo(sentIds);
    }
    assertThat(contentsByMessageId.values())
        .hasSize(2 * sentIds.size())
        .allMatch(contents -> contents.size() == 1);
  }

  private static boolean isEmpty(PostgresServer server, String table) throws SQLException {
    return countRows(server, "phasegate." + table) == 0;
  }

  /** Distinguishes a slow drain from a loss: each sent row has two effects, stored or pending. */
  private static String formatRowCounts(PostgresServer server, PostgresServer queueServer)
      throws SQLException {
    return "outboxCount=%d, messageCount=%d, handledCount=%d, sentCount=%d"
        .formatted(
            countRows(server, "phasegate.outbox"),
            countRows(queueServer, "phasegate.messages"),
            countRows(server, "handled"),
            countRows(server, "sent"));
  }

  private static long countRows(PostgresServer server, String table) throws SQLException {
    try (Connection connection = DriverManager.getConnection(server.getUri())) {
      return Long.parseLong(executeSql(connection, "SELECT count(*) FROM " + table).get(0));
    }
  }

  private static Connection startTransaction(Phasegate client) throws SQLException {
    Connection connection = client.getDataSource().getConnection();
    connection.setAutoCommit(false);
    client.joinTransaction(connection);
    return connection;
  }
}
