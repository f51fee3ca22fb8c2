package io.phasegate.internal.store.table;

import static io.phasegate.store.conformance.TableFixtures.createCommit;

import io.phasegate.core.store.TableStore;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.RowWrite;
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

  CompletableFuture<CommitResponse> commit(long epoch, RowWrite.Builder write) {
    return table.driver.commit(createCommit(table.driver, epoch, write).build());
  }
}
