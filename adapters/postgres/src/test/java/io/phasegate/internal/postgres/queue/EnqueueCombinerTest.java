package io.phasegate.internal.postgres.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.runtime.Cancellable;
import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EnqueueRequest;
import io.phasegate.protocol.Envelope;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class EnqueueCombinerTest {
  private final List<Runnable> timers = new ArrayList<>();
  private final List<String> sentRequests = new ArrayList<>();
  private final List<CompletableFuture<Empty>> commits = new ArrayList<>();
  private final EnqueueCombiner combiner =
      new EnqueueCombiner(createEnvironment(), this::recordRequest);

  @Test
  void combinesConsecutiveRequestsThatArriveDuringCommit() {
    List<CompletableFuture<Empty>> results =
        List.of(enqueue(0, 0), enqueue(2, 0), enqueue(1, 0), enqueue(3, 500), enqueue(4, 0));
    assertThat(sentRequests).containsExactly("0:[0]", "3:[3]");

    commits.get(0).complete(Empty.getDefaultInstance());
    assertThat(sentRequests).containsExactly("0:[0]", "3:[3]", "1:[1, 2]", "4:[4]");
    commits.get(2).completeExceptionally(new IllegalStateException());

    assertThat(results.get(0)).isCompleted();
    assertThat(results.subList(1, 3)).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(results.subList(3, 5)).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void sendsWaitingRequestWhenCommitStalls() {
    enqueue(0, 0);
    enqueue(1, 0);

    timers.get(0).run();
    commits.forEach(commit -> commit.complete(Empty.getDefaultInstance()));
    enqueue(2, 0);

    assertThat(sentRequests).containsExactly("0:[0]", "1:[1]", "2:[2]");
  }

  /** The message's version identifies it. */
  private CompletableFuture<Empty> enqueue(int sequence, long delayMillis) {
    return combiner.enqueueMessages(
        EnqueueRequest.newBuilder()
            .setFirstProducerSequence(sequence)
            .setDelayMillis(delayMillis)
            .addEnvelopes(Envelope.newBuilder().setVersion(sequence))
            .build());
  }

  private CompletableFuture<Empty> recordRequest(EnqueueRequest request) {
    sentRequests.add(
        request.getFirstProducerSequence()
            + ":"
            + request.getEnvelopesList().stream().map(Envelope::getVersion).toList());
    commits.add(new CompletableFuture<>());
    return commits.get(commits.size() - 1);
  }

  private Environment createEnvironment() {
    return (Environment)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Environment.class},
            (proxy, method, arguments) -> {
              if (!method.getName().equals("schedule")) {
                return (Executor) Runnable::run;
              }
              timers.add((Runnable) arguments[1]);
              return (Cancellable) () -> {};
            });
  }
}
