package io.phasegate.internal.store.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class MemoryLayoutTest {
  private static final long GIBIBYTE = 1L << 30;

  @Test
  void refusesCacheThatExceedsLimitOfJvm() {
    assertThatThrownBy(() -> MemoryLayout.create(GIBIBYTE, GIBIBYTE, GIBIBYTE))
        .hasMessageContaining("maxMebibytes=1024 requires at least -XX:MaxDirectMemorySize=1056m");
    assertThatThrownBy(() -> MemoryLayout.create(64 * GIBIBYTE, GIBIBYTE, 65 * GIBIBYTE))
        .hasMessageContaining("requires at least -Xmx4224m");
  }

  @Test
  void limitsQueuedRemovalsToFractionOfSmallHeap() {
    long heapBytes = 76 << 20;
    int removalBytes = 120;

    assertThat(
            MemoryLayout.create(768 << 20, heapBytes, GIBIBYTE).getRemovalCapacity() * removalBytes)
        .isLessThan(heapBytes / 6);
  }

  @Test
  void givesSmallCacheSegmentsThatHoldLargestEntries() {
    MemoryLayout layout = MemoryLayout.create(100 << 20, GIBIBYTE, GIBIBYTE);

    assertThat(layout.segmentCount()).isEqualTo(8);
    assertThat(layout.getSegmentIndex(-1)).isEqualTo(7);
  }
}
