package io.phasegate.internal.store.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReservationsTest {
  private static final long KEY_HASH = 7;

  private final Reservations reservations = new Reservations(1);

  /** The second start is just before the milliseconds exceed an int. */
  @ParameterizedTest
  @ValueSource(longs = {0, Integer.MAX_VALUE - 10})
  void grantsLowerPriorityAndRefusesFormerHolderOnceItsPriorityHasExpired(long startMillis) {
    long endMillis = startMillis + Reservations.PRIORITY_TIMEOUT_MILLIS;
    assertThat(tryReserve(/* writerVersion= */ 1, /* priority= */ 9, startMillis)).isTrue();

    assertThat(tryReserve(/* writerVersion= */ 2, /* priority= */ 1, endMillis - 1)).isFalse();
    assertThat(tryReserve(/* writerVersion= */ 2, /* priority= */ 1, endMillis)).isTrue();

    assertThat(reservations.tryRecordWrite(KEY_HASH, /* sequence= */ 1, /* writerVersion= */ 1))
        .isFalse();
  }

  private boolean tryReserve(int writerVersion, int priority, long nowMillis) {
    return reservations.tryReserve(
        KEY_HASH,
        reservations.getHighestSequence(KEY_HASH) + 1,
        writerVersion,
        priority,
        Duration.ofMillis(nowMillis).toNanos());
  }
}
