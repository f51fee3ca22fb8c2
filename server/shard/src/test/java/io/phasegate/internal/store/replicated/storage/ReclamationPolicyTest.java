package io.phasegate.internal.store.replicated.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReclamationPolicyTest {
  @ParameterizedTest
  @CsvSource({
    // Gibibytes that are stored, usable and on the disk; mebibytes deleted in a second.
    "3, 50, 100, 32",
    "15, 50, 100, 128",
    "600, 300, 1000, 256",
    "3, 11, 100, 256",
    "1, 3, 12, 32",
    "1, 1, 12, 256"
  })
  void deletesSlowlyUnlessDataIsLargeOrSpaceIsShort(
      long storedGibibytes, long usableGibibytes, long totalGibibytes, long expectedMebibytes) {
    boolean isShortOfSpace =
        ReclamationPolicy.isShortOfSpace(usableGibibytes << 30, totalGibibytes << 30);

    assertThat(
            ReclamationPolicy.computeDeletedBytesPerSecond(storedGibibytes << 30, isShortOfSpace))
        .isEqualTo(expectedMebibytes << 20);
  }
}
