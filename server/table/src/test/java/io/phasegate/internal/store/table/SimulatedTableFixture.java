package io.phasegate.internal.store.table;

import io.phasegate.core.store.TableStore;
import io.phasegate.store.conformance.FencedStoreFixture;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;

/** Runs the store helpers on the {@code table} that a test starts, and closes it afterwards. */
abstract class SimulatedTableFixture extends FencedStoreFixture {
  @AutoClose SimulatedTable table;

  @Override
  protected TableStore getStore() {
    return table.driver;
  }

  @Override
  protected <T> T awaitResult(CompletableFuture<T> future) {
    return table.simulation.awaitResult(future);
  }
}
