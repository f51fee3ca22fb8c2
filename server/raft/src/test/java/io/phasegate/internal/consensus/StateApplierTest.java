package io.phasegate.internal.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.runtime.EventLoop;
import io.phasegate.core.runtime.WorkerPool;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A group whose background tasks start, but never end. */
final class StateApplierTest {
  private final List<Object> startedTasks = new ArrayList<>();
  private final StateApplier<?> applier;

  StateApplierTest() throws ReflectiveOperationException {
    WorkerPool pool =
        createProxy(WorkerPool.class, (proxy, method, arguments) -> startedTasks.add(arguments[0]));
    HostResources host = createRecord(HostResources.class, Map.of(WorkerPool.class, pool));
    EventLoop loop = createProxy(EventLoop.class, (proxy, method, arguments) -> null);
    Runnable task = () -> {};
    StateMachine<?> stateMachine =
        createProxy(StateMachine.class, (proxy, method, arguments) -> task);
    applier =
        new StateApplier<>(
            createRecord(
                GroupContext.class, Map.of(HostResources.class, host, EventLoop.class, loop)),
            stateMachine);
  }

  @Test
  void startsFlushBeforeRemovingEntries() {
    assertThat(applier.tryRemoveEntries(1)).isFalse();

    assertThat(startedTasks).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "a snapshot verifies the whole shard in the queue of the flushes",
      withExceptions = AssertionError.class)
  void startsFlushDuringSnapshot() {
    applier.writeSnapshot(Path.of("/snapshot"));

    applier.tryRemoveEntries(1);

    assertThat(startedTasks).hasSize(2);
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  /** Leaves each component whose type {@code values} lacks at null or 0. */
  private static <T> T createRecord(Class<T> type, Map<Class<?>, Object> values)
      throws ReflectiveOperationException {
    Constructor<?> constructor = type.getDeclaredConstructors()[0];
    return type.cast(
        constructor.newInstance(
            Stream.of(constructor.getParameterTypes())
                .map(part -> values.getOrDefault(part, Array.get(Array.newInstance(part, 1), 0)))
                .toArray()));
  }
}
