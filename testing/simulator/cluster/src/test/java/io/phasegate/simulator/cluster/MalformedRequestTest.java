package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.QueueStore;
import io.phasegate.core.store.TableStore;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.protocol.StoreKind;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** An exception while a command is applied stops every replica, so no request may cause one. */
class MalformedRequestTest extends QueueFixture {
  private static final int ROUND_COUNT = 300;
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(5);
  private static final Set<String> COORDINATOR_METHODS =
      Set.of("raiseFence", "confirmProposal", "suspendShard", "finishRestore", "resumeShard");

  static Stream<Arguments> listRuns() {
    return LongStream.range(0, Long.getLong("seeds", 2))
        .boxed()
        .flatMap(
            seed ->
                Stream.of(StoreKind.TABLE, StoreKind.QUEUE).map(kind -> Arguments.of(kind, seed)));
  }

  @ParameterizedTest
  @MethodSource("listRuns")
  void noRequestStopsAReplica(StoreKind kind, long seed) throws ReflectiveOperationException {
    Worker<Payment> worker = new Worker<>(DUAL_BUILD);
    cluster.startChange(FORMAT, 2, Hold.BEFORE_SWITCH);
    cluster.runUntilPhase(FORMAT, Phase.EXPANDED);
    worker.stop();
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());
    FencedStore store = cluster.getStores().getStore(kind);
    long fenceEpoch = simulation.awaitResult(store.getRecoveryState(0)).getFence().getEpoch();
    RequestGenerator generator = new RequestGenerator(seed, FORMAT, fenceEpoch + 1);
    List<Method> methods = listMethods(kind);
    Set<Method> succeededMethods = new HashSet<>();

    for (int round = 0; round < ROUND_COUNT; round++) {
      for (Method method : methods) {
        Object prototype =
            method.getParameterTypes()[0].getMethod("getDefaultInstance").invoke(null);
        Message request = generator.createRequest((Message) prototype);
        CompletableFuture<?> call = (CompletableFuture<?>) method.invoke(store, request);
        call.thenAccept(
            response -> {
              generator.recordResponse((Message) response);
              succeededMethods.add(method);
            });
        simulation.runFor(REQUEST_INTERVAL);
        assertThat(cluster.getNodes())
            .allSatisfy(
                node ->
                    assertThat(node.findUnreadyReason().orElse(""))
                        .as("the state after method=%s", method.getName())
                        .doesNotContain("stopped", "storage failed"));
      }
    }

    assertThat(succeededMethods).containsAll(methods);
  }

  private static List<Method> listMethods(StoreKind kind) {
    return Arrays.stream(
            (kind == StoreKind.TABLE ? TableStore.class : QueueStore.class).getMethods())
        .filter(method -> method.getParameterCount() == 1)
        .filter(method -> Message.class.isAssignableFrom(method.getParameterTypes()[0]))
        .filter(method -> method.getReturnType() == CompletableFuture.class)
        .filter(method -> !COORDINATOR_METHODS.contains(method.getName()))
        .sorted(Comparator.comparing(Method::getName))
        .toList();
  }
}
