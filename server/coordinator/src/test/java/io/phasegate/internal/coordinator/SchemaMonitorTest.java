package io.phasegate.internal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.SchemaStore;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.coordinator.log.CoordinatorSnapshot;
import io.phasegate.internal.coordinator.state.CoordinatorState;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SchemaMonitorTest {
  private final Simulation simulation = new Simulation(1);
  private ErrorCode errorCode = ErrorCode.STALE_EPOCH;

  @Test
  void listsNoCleanupErrorWhileTheDatabaseWaitsForItsGeneration() {
    SchemaMonitor monitor = startMonitor();

    simulation.runFor(Duration.ofSeconds(10));
    assertThat(monitor.getCleanupErrors()).isEmpty();

    errorCode = ErrorCode.FAILED_PRECONDITION;
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(monitor.getCleanupErrors()).containsOnlyKeys("cart");
  }

  /** Monitors a store whose every call fails with {@link #errorCode}. */
  private SchemaMonitor startMonitor() {
    CoordinatorSnapshot.Builder snapshot = new CoordinatorState().toSnapshot().toBuilder();
    snapshot
        .getStepsBuilder()
        .getCompletedStateBuilder()
        .putFormats("cart", FormatState.getDefaultInstance());
    SchemaStore store =
        (SchemaStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {SchemaStore.class},
                (proxy, method, arguments) ->
                    CompletableFuture.failedFuture(new PhasegateException(errorCode, "refused")));
    SimulatedProcess process = simulation.startProcess("coordinator");
    LeaderTerm term =
        new LeaderTerm(
            process,
            process.createEventLoop("coordinator"),
            new CoordinatorState(snapshot.build()),
            command -> new CompletableFuture<>());
    return SchemaMonitor.start(term, new Stores(Map.of(StoreKind.TABLE, store))).orElseThrow();
  }
}
