package io.phasegate.postgres;

import io.phasegate.store.conformance.TableConformance;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The table's contract on the tables that the adapter creates. */
class PostgresTableTest extends TableConformance {
  @TempDir static Path directory;

  @RegisterExtension
  static final PostgresExtension POSTGRES = new PostgresExtension(() -> directory);

  @Override
  protected PostgresTable getStore() {
    return POSTGRES.table;
  }

  @Override
  protected <T> T awaitResult(CompletableFuture<T> future) {
    return TestDatabase.awaitResult(future);
  }
}
