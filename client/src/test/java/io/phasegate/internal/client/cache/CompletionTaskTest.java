package io.phasegate.internal.client.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.CacheStore;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.simulator.Simulation;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CompletionTaskTest {
  private final Simulation simulation = new Simulation(1);
  private final Environment process = simulation.startProcess("client");
  private final Queue<Runnable> ioTasks = new ArrayDeque<>();
  private final Queue<Runnable> applicationTasks = new ArrayDeque<>();
  private final Environment environment =
      createProxy(
          Environment.class,
          (proxy, method, arguments) ->
              method.getName().equals("getApplicationExecutor")
                  ? (Executor) applicationTasks::add
                  : method.invoke(process, arguments));
  private final CacheStore store =
      createProxy(
          CacheStore.class,
          (proxy, method, arguments) ->
              switch (method.getName()) {
                case "getReplicaCount" -> 3;
                case "getQuorumSize" -> 2;
                case "findPrimaries" -> Optional.empty();
                case "scheduleSend" -> ioTasks.add((Runnable) arguments[1]);
                default -> answerBatch(EntryBatch.parseFrom((byte[]) arguments[1]));
              });
  private final ReplicaGroup group =
      new ReplicaGroup(environment, store, new MinorityTimer(environment), 0);

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static CompletableFuture<EntryBatchResponse> answerBatch(EntryBatch batch) {
    return CompletableFuture.completedFuture(
        EntryBatchResponse.newBuilder()
            .addAllReplies(
                Collections.nCopies(batch.getCommandsCount(), EntryReply.getDefaultInstance()))
            .build());
  }

  private static void runTasks(Queue<Runnable> tasks) {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private List<CompletableFuture<Replies>> sendBatch(int callCount) {
    List<CompletableFuture<Replies>> results =
        Stream.generate(() -> group.startCall(QuorumCall.of(EntryCommand.getDefaultInstance())))
            .limit(callCount)
            .toList();
    runTasks(ioTasks);
    return results;
  }

  @Test
  void completesSingleCallOnIoThread() {
    assertThat(sendBatch(1)).allMatch(CompletableFuture::isDone);
    assertThat(applicationTasks).isEmpty();
  }

  @Test
  void completesBatchInOneApplicationTask() {
    List<CompletableFuture<Replies>> results = sendBatch(10);
    assertThat(results).noneMatch(CompletableFuture::isDone);
    assertThat(applicationTasks).hasSize(1);

    runTasks(applicationTasks);

    assertThat(results).allMatch(CompletableFuture::isDone);
  }

  @Test
  void completesBatchWhileEveryApplicationThreadIsBlocked() {
    List<CompletableFuture<Replies>> results = sendBatch(10);

    simulation.runFor(Duration.ofMillis(25));
    runTasks(ioTasks);

    assertThat(results).allMatch(CompletableFuture::isDone);
  }
}
