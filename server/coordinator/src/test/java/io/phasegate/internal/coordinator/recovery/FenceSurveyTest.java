package io.phasegate.internal.coordinator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import org.junit.jupiter.api.Test;

class FenceSurveyTest {
  @Test
  void takesEpochOfExternalCacheAndDropsItsEntries() {
    FleetState restored = createState(/* epoch= */ 5, /* version= */ 1, /* mapGeneration= */ 0);
    FleetState cacheFence = createState(/* epoch= */ 9, /* version= */ 2, /* mapGeneration= */ 3);

    assertThat(FenceSurvey.skipEpochs(restored, cacheFence, /* isExternal= */ true))
        .isEqualTo(createState(/* epoch= */ 9, /* version= */ 1, /* mapGeneration= */ 4));
  }

  private static FleetState createState(long epoch, int version, long mapGeneration) {
    return FleetState.newBuilder()
        .setEpoch(epoch)
        .putFormats("cart", FormatState.newBuilder().addLiveVersions(version).build())
        .setCacheReplicaMap(CacheReplicaMap.newBuilder().setGeneration(mapGeneration))
        .build();
  }
}
