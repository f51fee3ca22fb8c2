package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import javax.sql.DataSource;

/**
 * Open-loop transactions that read a listing and raise its price. Low keys are far busier than the
 * rest.
 */
final class PriceTraffic implements AutoCloseable {
  private static final int THREAD_COUNT = 16;
  private static final int TRANSACTIONS_PER_SECOND = 1_000;

  private final BlockingQueue<Long> latencyNanos = new LinkedBlockingQueue<>();
  private final CompletableFuture<Void> threads;
  private volatile boolean closed;

  interface SqlTask {
    void runTask(int threadIndex) throws SQLException;
  }

  PriceTraffic(DataSource dataSource, int rowCount) {
    threads =
        startThreads(
            THREAD_COUNT, index -> sendTransactions(dataSource, rowCount, new Random(index)));
  }

  static CompletableFuture<Void> startThreads(int threadCount, SqlTask task) {
    return CompletableFuture.allOf(
        IntStream.range(0, threadCount)
            .mapToObj(
                index ->
                    CompletableFuture.runAsync(
                        () -> {
                          try {
                            task.runTask(index);
                          } catch (SQLException e) {
                            throw new IllegalStateException(e);
                          }
                        },
                        runnable -> new Thread(runnable).start()))
            .toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Returns the latencies since the previous call, ascending, measured from the scheduled start.
   */
  double[] drainLatencyMillis() {
    List<Long> drained = new ArrayList<>();
    latencyNanos.drainTo(drained);
    return drained.stream().mapToDouble(nanos -> nanos / 1e6).sorted().toArray();
  }

  private void sendTransactions(DataSource dataSource, int rowCount, Random random)
      throws SQLException {
    try (Connection connection = dataSource.getConnection();
        PreparedStatement select =
            connection.prepareStatement("SELECT sku, price, body FROM listings WHERE id = ?");
        PreparedStatement update =
            connection.prepareStatement("UPDATE listings SET price = price + 0.01 WHERE id = ?")) {
      connection.setAutoCommit(false);
      long scheduledNanos = System.nanoTime();
      while (!closed) {
        scheduledNanos +=
            (long) (random.nextExponential() * 1e9 * THREAD_COUNT / TRANSACTIONS_PER_SECOND);
        LockSupport.parkNanos(scheduledNanos - System.nanoTime());
        long id = (long) Math.pow(rowCount, random.nextDouble());
        select.setLong(1, id);
        assertThat(select.executeQuery().next()).isTrue();
        update.setLong(1, id);
        assertThat(update.executeUpdate()).isOne();
        connection.commit();
        latencyNanos.add(System.nanoTime() - scheduledNanos);
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    threads.join();
  }
}
