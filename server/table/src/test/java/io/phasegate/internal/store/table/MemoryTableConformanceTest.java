package io.phasegate.internal.store.table;

import java.nio.file.Path;

class MemoryTableConformanceTest extends RocksTableConformanceTest {
  @Override
  SimulatedTable startTable(Path directory) {
    return SimulatedTable.startInMemory(1);
  }
}
