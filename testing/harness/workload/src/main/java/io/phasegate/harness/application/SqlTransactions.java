package io.phasegate.harness.application;

import io.phasegate.client.Phasegate;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Runs the blocking SQL transactions of a process's sessions. */
final class SqlTransactions implements AutoCloseable {
  private static final int THREAD_COUNT = 128;

  private final ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);

  /** Runs {@code write} in a transaction, and completes with its result after the commit. */
  CompletableFuture<WriteResult> commitWrite(Phasegate client, Supplier<WriteResult> write) {
    return CompletableFuture.supplyAsync(() -> runTransaction(client, write), threads);
  }

  private static WriteResult runTransaction(Phasegate client, Supplier<WriteResult> write) {
    boolean isCommitting = false;
    try (Connection connection = client.getDataSource().getConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      // Stands for the application's write, from which on a pooler holds a server connection.
      statement.execute("SELECT pg_current_xact_id()");
      client.joinTransaction(connection);
      WriteResult result = write.get();
      isCommitting = true;
      connection.commit();
      return result;
    } catch (SQLException | PhasegateException e) {
      PhasegateException failure = new PhasegateException(ErrorCode.UNAVAILABLE, e.toString());
      return WriteResult.fromError(isCommitting ? failure.withUnknownOutcome() : failure);
    }
  }

  @Override
  public void close() {
    threads.shutdown();
  }
}
