package io.phasegate.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.config.Address;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IoThreadSelectorTest {
  private static final List<Address> ADDRESSES =
      IntStream.range(0, 6).mapToObj(index -> new Address("cache", 7000 + index)).toList();
  private static final List<List<Address>> GROUPS =
      List.of(ADDRESSES.subList(0, 3), ADDRESSES.subList(3, 6));

  @Test
  void reservesOneThreadForEachAffinityGroup() {
    IoThreadSelector selector = new IoThreadSelector(4, GROUPS);

    assertThat(ADDRESSES).map(selector::selectThreadIndex).containsExactly(0, 0, 0, 1, 1, 1);
    assertThat(selectThreeOtherThreads(selector)).containsExactly(2, 3, 2);
  }

  @Test
  void sharesAllThreadsIfAffinityGroupsLeaveNone() {
    assertThat(selectThreeOtherThreads(new IoThreadSelector(2, GROUPS))).containsExactly(0, 1, 0);
  }

  private static List<Integer> selectThreeOtherThreads(IoThreadSelector selector) {
    return IntStream.range(0, 3)
        .mapToObj(index -> selector.selectThreadIndex(new Address("table", 7000 + index)))
        .toList();
  }
}
