package io.phasegate.internal.postgres.queue;

import static java.util.Objects.requireNonNull;

import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EnqueueRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Combines the enqueues of a producer that arrive during its previous commit, for whose lock each
 * would otherwise wait in turn. Requests that differ only in their messages and sequences share one
 * commit. The sequences can have gaps, because an outbox uses them for all queues. Thread-safe.
 */
final class EnqueueCombiner {
  /** A stalled commit delays the later requests by at most this. */
  private static final Duration MAX_WAIT = Duration.ofMillis(50);

  /** With {@link #MAX_REQUEST_COUNT}, these keep a combined request within the limits of one. */
  private static final int MAX_REQUEST_BYTES = 32 * 1024;

  private static final int MAX_MESSAGE_COUNT = 64;
  private static final int MAX_REQUEST_COUNT = 128;

  private record Call(EnqueueRequest request, CompletableFuture<Empty> result) {
    void complete(Empty response, @Nullable Throwable error) {
      if (error == null) {
        result.complete(response);
      } else {
        result.completeExceptionally(error);
      }
    }
  }

  private final Environment environment;
  private final Function<List<EnqueueRequest>, CompletableFuture<Empty>> sender;

  /** Has an entry during each commit. A key is a request without its messages and sequence. */
  private final Map<EnqueueRequest, List<Call>> waitingCalls = new HashMap<>();

  EnqueueCombiner(
      Environment environment, Function<List<EnqueueRequest>, CompletableFuture<Empty>> sender) {
    this.environment = environment;
    this.sender = sender;
  }

  CompletableFuture<Empty> enqueueMessages(EnqueueRequest request) {
    if (request.getEnvelopesCount() == 0
        || request.getEnvelopesCount() > MAX_MESSAGE_COUNT
        || request.getSerializedSize() > MAX_REQUEST_BYTES) {
      return sender.apply(List.of(request));
    }
    EnqueueRequest key = request.toBuilder().clearEnvelopes().clearFirstProducerSequence().build();
    Call call = new Call(request, new CompletableFuture<>());
    synchronized (this) {
      List<Call> calls = waitingCalls.putIfAbsent(key, new ArrayList<>());
      if (calls != null) {
        calls.add(call);
        return call.result();
      }
    }
    sendCalls(key, List.of(call));
    return call.result();
  }

  private void sendCalls(EnqueueRequest key, List<Call> calls) {
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    ended.thenRun(environment.schedule(MAX_WAIT, () -> ended.complete(true))::cancel);
    CompletableFuture<?>[] results =
        IntStream.iterate(0, start -> start < calls.size(), start -> start + MAX_REQUEST_COUNT)
            .mapToObj(
                start -> calls.subList(start, Math.min(calls.size(), start + MAX_REQUEST_COUNT)))
            .map(this::sendBatch)
            .toArray(CompletableFuture<?>[]::new);
    ended.thenRun(() -> sendWaitingCalls(key));
    CompletableFuture.allOf(results).whenComplete((unused, error) -> ended.complete(true));
  }

  private CompletableFuture<Empty> sendBatch(List<Call> batch) {
    CompletableFuture<Empty> result = sender.apply(batch.stream().map(Call::request).toList());
    for (Call call : batch) {
      // A caller's callback can block, and must not delay the others.
      result.whenCompleteAsync(call::complete, environment.getApplicationExecutor());
    }
    return result;
  }

  private void sendWaitingCalls(EnqueueRequest key) {
    List<Call> calls;
    synchronized (this) {
      calls = requireNonNull(waitingCalls.remove(key));
      if (calls.isEmpty()) {
        return;
      }
      waitingCalls.put(key, new ArrayList<>());
    }
    sendCalls(key, calls);
  }
}
