package io.phasegate.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IoThreadSelectorTest {
  private static final List<NodeConfig> CACHE_NODES =
      IntStream.range(0, 6)
          .mapToObj(
              index -> new NodeConfig("cache-" + index, new Address("cache", 7000 + index), 0))
          .toList();
  private static final StoreConfig CACHE =
      new StoreConfig(
          StoreConfig.BUILT_IN, 2, 3, CACHE_NODES, JsonNodeFactory.instance.objectNode());

  @Test
  void reservesOneThreadForEachCacheGroup() {
    IoThreadSelector selector = new IoThreadSelector(4, CACHE);

    assertThat(CACHE_NODES)
        .map(node -> selector.selectThreadIndex(node.address()))
        .containsExactly(0, 0, 0, 1, 1, 1);
    assertThat(selectThreeOtherThreads(selector)).containsExactly(2, 3, 2);
  }

  @Test
  void sharesAllThreadsIfCacheGroupsLeaveNone() {
    assertThat(selectThreeOtherThreads(new IoThreadSelector(2, CACHE))).containsExactly(0, 1, 0);
  }

  private static List<Integer> selectThreeOtherThreads(IoThreadSelector selector) {
    return IntStream.range(0, 3)
        .mapToObj(index -> selector.selectThreadIndex(new Address("table", 7000 + index)))
        .toList();
  }
}
