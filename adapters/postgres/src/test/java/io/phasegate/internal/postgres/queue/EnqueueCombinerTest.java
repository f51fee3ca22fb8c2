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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EnqueueCombinerTest {
  private final List<Runnable> timers = new ArrayList<>();
  private final List<String> sentRequests = new ArrayList<>();
  private final List<CompletableFuture<Empty>> commits = new ArrayList<>();
  private final EnqueueCombiner combiner =
      new EnqueueCombiner(createEnvironment(), this::recordRequest);

  @Test
  void combinesRequestsThatArriveDuringCommit() {
    List<CompletableFuture<Empty>> results =
        List.of(enqueue(0, 0), enqueue(2, 0), enqueue(1, 0), enqueue(3, 500), enqueue(4, 0));
    assertThat(sentRequests).containsExactly("[0]", "[3]");

    commits.get(0).complete(Empty.getDefaultInstance());
    assertThat(sentRequests).containsExactly("[0]", "[3]", "[2, 1, 4]");
    commits.get(2).completeExceptionally(new IllegalStateException());

    assertThat(results.get(0)).isCompleted();
    assertThat(List.of(results.get(1), results.get(2), results.get(4)))
        .allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(results.get(3)).isNotDone();
  }

  @Test
  void limitsRequestCountOfOneCommit() {
    List<CompletableFuture<Empty>> results =
        IntStream.range(0, 130).mapToObj(sequence -> enqueue(sequence, 0)).toList();

    commits.get(0).complete(Empty.getDefaultInstance());
    commits.get(1).complete(Empty.getDefaultInstance());

    assertThat(sentRequests).hasSize(3).endsWith("[129]");
    assertThat(results.subList(0, 129)).allMatch(CompletableFuture::isDone);
    assertThat(results.get(129)).isNotDone();
  }

  @Test
  void sendsWaitingRequestWhenCommitStalls() {
    enqueue(0, 0);
    enqueue(1, 0);

    timers.get(0).run();
    commits.forEach(commit -> commit.complete(Empty.getDefaultInstance()));
    enqueue(2, 0);

    assertThat(sentRequests).containsExactly("[0]", "[1]", "[2]");
  }

  private CompletableFuture<Empty> enqueue(int sequence, long delayMillis) {
    return combiner.enqueueMessages(
        EnqueueRequest.newBuilder()
            .setFirstProducerSequence(sequence)
            .setDelayMillis(delayMillis)
            .addEnvelopes(Envelope.getDefaultInstance())
            .build());
  }

  private CompletableFuture<Empty> recordRequest(List<EnqueueRequest> requests) {
    sentRequests.add(
        requests.stream().map(EnqueueRequest::getFirstProducerSequence).toList().toString());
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
