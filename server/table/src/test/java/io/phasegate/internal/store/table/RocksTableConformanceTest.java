package io.phasegate.internal.store.table;

import io.phasegate.core.store.TableStore;
import io.phasegate.store.conformance.TableConformance;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

class RocksTableConformanceTest extends TableConformance {
  @AutoClose private SimulatedTable table;

  SimulatedTable startTable(Path directory) {
    return SimulatedTable.startOnRocksDb(directory);
  }

  @BeforeEach
  void setUp(@TempDir Path directory) {
    table = startTable(directory);
  }

  @Override
  protected TableStore getStore() {
    return table.driver;
  }

  @Override
  protected <T> T awaitResult(CompletableFuture<T> future) {
    return table.simulation.awaitResult(future);
  }
}
