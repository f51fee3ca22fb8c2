package io.phasegate.internal.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.FleetStateDelta;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.VersionLayout;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StateDeltasTest {
  private final Random random = new Random(1);

  @Test
  void deltaRestoresAnyState() {
    for (int index = 0; index < 2000; index++) {
      FleetState base = createRandomState();
      FleetState next = createRandomState();

      assertThat(StateDeltas.applyDelta(base, StateDeltas.createDelta(base, 1, next)))
          .isEqualTo(next);
    }
  }

  @Test
  void deltaOfSwitchOmitsUnchangedFormatsAndVersions() {
    FormatState.Builder format = FormatState.newBuilder().addLiveVersions(1).addLiveVersions(2);
    for (int version = 1; version <= 100; version++) {
      format.addRegisteredVersions(
          VersionLayout.newBuilder().setVersion(version).setFingerprint(random.nextLong()));
    }
    FleetState.Builder state = FleetState.newBuilder().addSuspendedPrefixes("p".repeat(100));
    for (int index = 0; index < 100; index++) {
      state.putFormats("format" + index, format.build());
    }
    FleetState base = state.build();

    FleetStateDelta delta =
        StateDeltas.createDelta(
            base, 1, state.putFormats("format7", format.setWriteVersion(2).build()).build());

    assertThat(delta.getSerializedSize()).isLessThan(50);
  }

  private FleetState createRandomState() {
    FleetState.Builder state =
        FleetState.newBuilder().setEpoch(random.nextInt(3)).setCacheSuspended(random.nextBoolean());
    for (int index = 0; index < 3; index++) {
      if (random.nextBoolean()) {
        state.putFormats("format" + index, createRandomFormat());
      }
    }
    return state.build();
  }

  private FormatState createRandomFormat() {
    FormatState.Builder format = FormatState.newBuilder().setWriteVersion(random.nextInt(2));
    for (int version = 1; version <= 3; version++) {
      if (random.nextBoolean()) {
        format.addRegisteredVersions(
            VersionLayout.newBuilder().setVersion(version).setFingerprint(random.nextInt(2)));
      }
    }
    return format.build();
  }
}
