package io.phasegate.internal.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.config.Placement;
import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.protocol.NodePlacement;
import io.phasegate.internal.protocol.PlacementMap;
import io.phasegate.internal.protocol.ShardPlacement;
import io.phasegate.protocol.StoreKind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PlacementEntriesTest {
  private static final NodePlacement MOVED_NODE =
      NodePlacement.newBuilder()
          .setId("table-1")
          .setVersion(5)
          .setStore(StoreKind.TABLE)
          .setAddress("second:1")
          .addFormerAddresses("first:1")
          .build();

  @Test
  void mergeKeepsTheHigherVersionOfEachEntryInAnyOrder() {
    PlacementMap first =
        PlacementMap.newBuilder().addShards(createShard(0, 7)).addShards(createShard(1, 2)).build();
    PlacementMap second =
        PlacementMap.newBuilder()
            .addShards(createShard(0, 3))
            .addShards(createShard(1, 9))
            .addNodes(MOVED_NODE)
            .build();

    PlacementEntries merged = PlacementEntries.EMPTY.merge(first).merge(second);

    assertThat(merged.toMap()).isEqualTo(PlacementEntries.EMPTY.merge(second).merge(first).toMap());
    assertThat(merged.getRevision()).isEqualTo(7 + 9 + 5);
    assertThat(merged.merge(first)).isSameAs(merged);
  }

  @Test
  void entryOverridesOnlyAnAddressThatItHasReplaced() {
    PlacementEntries entries =
        PlacementEntries.EMPTY.merge(PlacementMap.newBuilder().addNodes(MOVED_NODE).build());

    assertThat(entries.getNode(createStore("first"), "table-1").address().host())
        .isEqualTo("second");
    assertThat(entries.getNode(createStore("restored"), "table-1").address().host())
        .isEqualTo("restored");
  }

  @Test
  void processPassesOnTheNewerAddressOfItsFile() {
    ClusterConfig cluster =
        new ClusterConfig(
            "test",
            Path.of(""),
            null,
            new CoordinatorConfig(List.of(), Duration.ofSeconds(1)),
            Map.of(StoreKind.TABLE, createStore("restored")));

    assertThat(
            Placement.of(cluster)
                .merge(PlacementMap.newBuilder().addNodes(MOVED_NODE).build())
                .listPublishedNodes())
        .containsExactly(
            MOVED_NODE.toBuilder().setAddress("restored:1").addFormerAddresses("second:1").build());
  }

  private static StoreConfig createStore(String host) {
    return new StoreConfig(
        StoreConfig.BUILT_IN,
        1,
        1,
        List.of(new NodeConfig("table-1", new Address(host, 1), 0)),
        JsonNodeFactory.instance.objectNode());
  }

  private static ShardPlacement createShard(int shard, long version) {
    return ShardPlacement.newBuilder()
        .setStore(StoreKind.TABLE)
        .setShard(shard)
        .setVersion(version)
        .build();
  }
}
