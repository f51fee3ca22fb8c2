package io.phasegate.internal.coordinator.barrier;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.StoreKind;
import org.junit.jupiter.api.Test;

class FenceSenderTest {
  private static final FleetState NO_STATE = FleetState.getDefaultInstance();

  @Test
  void expectsFenceOfFirstReleaseInEveryStore() {
    FleetState withoutLayout = FleetState.newBuilder().setEpoch(4).build();

    assertThat(FenceSender.getStoredEpoch(StoreKind.TABLE, withoutLayout, createState(5)))
        .isEqualTo(4);
  }

  @Test
  void expectsFenceAfterRecoveryOfCoordinator() {
    assertThat(
            FenceSender.getStoredEpoch(
                StoreKind.TABLE, NO_STATE, createState(Generations.getFirstEpoch(2))))
        .isPositive();
  }

  @Test
  void expectsNoFenceInNewClusterOrAddedStore() {
    assertThat(FenceSender.getStoredEpoch(StoreKind.TABLE, NO_STATE, createState(1))).isZero();
    assertThat(FenceSender.getStoredEpoch(StoreKind.QUEUE, createState(4), createState(5)))
        .isZero();
  }

  private static FleetState createState(long epoch) {
    FleetState.Builder state =
        FleetState.newBuilder()
            .setEpoch(epoch)
            .putFormats("cart", FormatState.getDefaultInstance());
    state.getClusterBuilder().putLayout("table.type", "postgres");
    return state.build();
  }
}
