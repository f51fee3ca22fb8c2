package io.phasegate.internal.store.replicated;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentRequestsTest {
  private final RecentRequests requests = new RecentRequests();

  @Test
  void findsEachRecordedKeyAndNoOther() {
    recordRequests(100, 110);

    assertThat(requests.mayContain(100, 110, Keys.encodeLong(100))).isTrue();
    assertThat(requests.mayContain(100, 110, Keys.encodeLong(109))).isTrue();
    assertThat(requests.mayContain(100, 110, Keys.encodeLong(110))).isFalse();
  }

  @Test
  void excludesNoKeyFromBeforeARestart() {
    assertThat(requests.mayContain(99, 100, Keys.encodeLong(99))).isTrue();
    recordRequests(100, 110);

    assertThat(requests.mayContain(99, 110, Keys.encodeLong(99))).isTrue();
  }

  @Test
  void excludesNoKeyWhoseHashWasOverwritten() {
    recordRequests(0, RecentRequests.CAPACITY + 1);

    assertThat(requests.mayContain(0, RecentRequests.CAPACITY + 1, Keys.encodeLong(0))).isTrue();
  }

  private void recordRequests(int start, int end) {
    IntStream.range(start, end)
        .forEach(position -> requests.recordRequest(position, Keys.encodeLong(position)));
  }
}
