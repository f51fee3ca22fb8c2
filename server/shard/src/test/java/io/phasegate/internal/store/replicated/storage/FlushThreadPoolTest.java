package io.phasegate.internal.store.replicated.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.Env;
import org.rocksdb.Priority;

class FlushThreadPoolTest {
  @ParameterizedTest
  @CsvSource({"32, 2, 1", "32, 3, 2", "32, 100, 4", "8, 100, 2", "1, 100, 1"})
  void addsThreadsOnlyDuringBacklog(int processorCount, int queuedFlushCount, int expectedCount) {
    Env.getDefault().setBackgroundThreads(1, Priority.HIGH);
    FlushThreadPool pool = new FlushThreadPool(processorCount);

    pool.resizeForBacklog(queuedFlushCount);
    assertThat(Env.getDefault().getBackgroundThreads(Priority.HIGH)).isEqualTo(expectedCount);

    pool.resizeForBacklog();
    assertThat(Env.getDefault().getBackgroundThreads(Priority.HIGH)).isEqualTo(1);
  }
}
