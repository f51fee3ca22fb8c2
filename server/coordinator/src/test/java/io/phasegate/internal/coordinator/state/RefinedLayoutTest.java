package io.phasegate.internal.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.protocol.VersionLayout;
import java.util.List;
import org.junit.jupiter.api.Test;

class RefinedLayoutTest {
  @Test
  void releasedLayoutTakesTheRefinementsOfTheFirstBuildThatHasThem() {
    VersionLayout released =
        VersionLayout.newBuilder()
            .setVersion(1)
            .setFingerprint(3)
            .setExtendedFingerprint(5)
            .build();
    VersionLayout refined =
        released.toBuilder().setRefinedFingerprint(7).putRefinements("offer", "layout").build();
    VersionRegistry versions = new VersionRegistry(List.of());

    for (VersionLayout layout : List.of(released, refined, released)) {
      versions.reserveVersion("listing", layout);
    }

    assertThat(versions.getRecord("listing", 1).getLayout()).isEqualTo(refined);
  }
}
