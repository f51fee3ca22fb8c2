package io.phasegate.cli;

import static io.phasegate.cli.PostgresCluster.executeSql;
import static io.phasegate.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import io.phasegate.client.Phasegate;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The PostgreSQL queue at 2 ms a commit: transactional enqueues beside a plain outbox table, the
 * delivery of their messages, and the cost of idle consumers. docs/benchmarks.md has the command.
 * The file also compiles in release 0.3.0.
 */
class EnqueueBenchmark {
  private static final int CONNECTION_COUNT = 32;
  private static final int QUEUE_COUNT = 8;
  private static final int IDLE_SESSION_COUNT = 32;
  private static final int RUN_COUNT = 3;
  private static final Duration RUN_DURATION = Duration.ofSeconds(4);
  private static final String NOTE = "x".repeat(180);

  record Order(long id, String note) {}

  private static final Format<Order> ORDER = Format.define("order", 1, JsonCodec.of(Order.class));

  /** Sends a message in the transaction of {@code connection}. */
  private interface Sender {
    void sendMessage(Connection connection, int connectionIndex) throws SQLException;
  }

  /** Calls {@code isRunning} once before each iteration. */
  private interface Loop {
    void runLoop(int threadIndex, BooleanSupplier isRunning) throws Exception;
  }

  private final AtomicLong lastOrderId = new AtomicLong();

  @Test
  void measureQueue(@TempDir Path directory) throws Exception {
    try (PostgresCluster cluster = new PostgresCluster(directory);
        HikariDataSource pool = new HikariDataSource()) {
      // Like a synchronous standby in another zone, commit_delay permits group commit.
      cluster.executeSql("ALTER SYSTEM SET commit_delay = 2000");
      cluster.executeSql("ALTER SYSTEM SET commit_siblings = 0");
      cluster.executeSql("ALTER SYSTEM SET max_connections = 300");
      cluster.executeSql(
          """
          CREATE TABLE purchases (id bigserial PRIMARY KEY);
          CREATE TABLE outbox (id bigserial PRIMARY KEY, payload text)
          """);
      cluster.server.restart();
      pool.setJdbcUrl(cluster.server.getUri());
      pool.setMaximumPoolSize(CONNECTION_COUNT + 8);
      String summary;
      try (Phasegate client = cluster.createBuilder("1").format(ORDER).dataSource(pool).connect()) {
        List<Queue<Order>> queues =
            IntStream.range(0, QUEUE_COUNT)
                .mapToObj(index -> client.getQueue(ORDER, "queue" + index))
                .toList();
        summary = compareCommitRates(client, pool, queues);
        summary += " standaloneEnqueuesPerSecond=" + measureStandaloneRate(queues.get(0));
        summary += " deliveriesPerSecond=" + measureDeliveryRate(queues);
      }
      System.out.println(summary + " idleTransactionsPerSecond=" + measureIdleRate(cluster));
    }
  }

  private String compareCommitRates(
      Phasegate client, HikariDataSource pool, List<Queue<Order>> queues) throws Exception {
    Sender enqueue =
        (connection, index) -> {
          client.joinTransaction(connection);
          queues
              .get(index % QUEUE_COUNT)
              .enqueue(new Order(lastOrderId.incrementAndGet(), NOTE))
              .getOrThrow();
        };
    long plainSum = 0;
    long enqueueSum = 0;
    // Run 0 is the warm-up.
    for (int run = 0; run <= RUN_COUNT; run++) {
      long plainRate = measureCommitRate(pool::getConnection, EnqueueBenchmark::insertOutboxRow);
      long enqueueRate = measureCommitRate(client.getDataSource()::getConnection, enqueue);
      System.out.printf("run=%d plain=%d enqueue=%d%n", run, plainRate, enqueueRate);
      plainSum += run == 0 ? 0 : plainRate;
      enqueueSum += run == 0 ? 0 : enqueueRate;
    }
    return "plainCommitsPerSecond=%d enqueueCommitsPerSecond=%d percentOfPlain=%d"
        .formatted(plainSum / RUN_COUNT, enqueueSum / RUN_COUNT, 100 * enqueueSum / plainSum);
  }

  private static void insertOutboxRow(Connection connection, int connectionIndex)
      throws SQLException {
    try (PreparedStatement insertion =
        connection.prepareStatement("INSERT INTO outbox (payload) VALUES (?)")) {
      insertion.setString(1, NOTE);
      insertion.execute();
    }
  }

  private static long measureCommitRate(Callable<Connection> connections, Sender sender)
      throws Exception {
    return measureRate(
        (threadIndex, isRunning) -> {
          try (Connection connection = connections.call()) {
            connection.setAutoCommit(false);
            while (isRunning.getAsBoolean()) {
              executeSql(connection, "INSERT INTO purchases DEFAULT VALUES");
              sender.sendMessage(connection, threadIndex);
              connection.commit();
            }
          }
        });
  }

  /** All threads enqueue to one queue, outside any transaction. */
  private long measureStandaloneRate(Queue<Order> queue) throws Exception {
    return measureRate(
        (threadIndex, isRunning) -> {
          while (isRunning.getAsBoolean()) {
            queue.enqueue(new Order(lastOrderId.incrementAndGet(), NOTE)).getOrThrow();
          }
        });
  }

  /** Returns the iterations per second of all threads. */
  private static long measureRate(Loop loop) throws Exception {
    long deadlineNanos = System.nanoTime() + RUN_DURATION.toNanos();
    AtomicLong iterationCount = new AtomicLong();
    BooleanSupplier isRunning =
        () -> System.nanoTime() - deadlineNanos < 0 && iterationCount.incrementAndGet() > 0;
    List<Callable<Integer>> workers = new ArrayList<>();
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      int threadIndex = index;
      workers.add(
          () -> {
            loop.runLoop(threadIndex, isRunning);
            return threadIndex;
          });
    }
    ExecutorService threads = Executors.newFixedThreadPool(CONNECTION_COUNT);
    try {
      for (Future<Integer> result : threads.invokeAll(workers)) {
        result.get();
      }
      return iterationCount.get() / RUN_DURATION.toSeconds();
    } finally {
      threads.shutdown();
    }
  }

  private long measureDeliveryRate(List<Queue<Order>> queues) throws Exception {
    Set<Long> orderIds = ConcurrentHashMap.newKeySet();
    long startNanos = System.nanoTime();
    List<QueueConsumer> consumers =
        queues.stream()
            .map(
                queue ->
                    queue.consume(
                        ConsumerOptions.DEFAULT.withConcurrency(64),
                        message -> assertThat(orderIds.add(message.getValue().id())).isTrue()))
            .toList();
    waitUntil(() -> orderIds.size() == lastOrderId.get());
    long elapsedNanos = System.nanoTime() - startNanos;
    consumers.forEach(QueueConsumer::close);
    return orderIds.size() * 1_000_000_000L / elapsedNanos;
  }

  /** The result includes the coordinator's own transactions. */
  private static long measureIdleRate(PostgresCluster cluster) throws Exception {
    List<Phasegate> sessions = new ArrayList<>();
    List<QueueConsumer> consumers = new ArrayList<>();
    try {
      for (int index = 0; index < IDLE_SESSION_COUNT; index++) {
        Phasegate session = cluster.createBuilder("1").format(ORDER).backfill(false).connect();
        sessions.add(session);
        consumers.add(
            session
                .getQueue(ORDER, "queue" + index % QUEUE_COUNT)
                .consume(ConsumerOptions.DEFAULT, message -> {}));
      }
      // An idle server process reports its statistics within 10 s.
      Thread.sleep(Duration.ofSeconds(11).toMillis());
      long startCount = countTransactions(cluster);
      Thread.sleep(RUN_DURATION.toMillis());
      return (countTransactions(cluster) - startCount) / RUN_DURATION.toSeconds();
    } finally {
      consumers.forEach(QueueConsumer::close);
      sessions.forEach(Phasegate::close);
    }
  }

  private static long countTransactions(PostgresCluster cluster) throws SQLException {
    return Long.parseLong(
        cluster.executeSql("SELECT sum(xact_commit + xact_rollback) FROM pg_stat_database").get(0));
  }
}
