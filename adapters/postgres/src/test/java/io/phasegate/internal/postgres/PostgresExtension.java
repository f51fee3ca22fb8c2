package io.phasegate.internal.postgres;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.QueueStore;
import io.phasegate.harness.servers.PostgresInstallation;
import io.phasegate.internal.postgres.table.PostgresTable;
import io.phasegate.protocol.StoreKind;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Gives a test class one server, and each test an empty database with an open table and queue. */
public final class PostgresExtension
    implements BeforeEachCallback, AfterEachCallback, AfterAllCallback {
  private final Supplier<Path> directory;
  public TestDatabase database;
  PostgresTable table;
  public QueueStore queue;

  PostgresExtension(Supplier<Path> directory) {
    this.directory = directory;
  }

  @Override
  public void beforeEach(ExtensionContext context) throws Exception {
    assumeTrue(
        PostgresInstallation.findInstallation().isPresent() || "true".equals(System.getenv("CI")),
        PostgresInstallation.INSTALL_HINT);
    if (database == null) {
      // Its snapshots and locks would meet another test in each run.
      database = new TestDatabase(directory.get(), "autovacuum=off");
    }
    database.dropAllTables();
    table = (PostgresTable) database.openStore(StoreKind.TABLE);
    queue = (QueueStore) database.openStore(StoreKind.QUEUE);
  }

  @Override
  public void afterEach(ExtensionContext context) {
    Stream.of(table, queue).filter(Objects::nonNull).forEach(FencedStore::close);
  }

  @Override
  public void afterAll(ExtensionContext context) {
    if (database != null) {
      database.close();
      database = null;
    }
  }
}
