package io.phasegate.internal.redis;

import io.phasegate.core.runtime.Environment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Starts a {@link TrimPass} whenever a server's write history has grown. Thread-safe. */
final class HistoryTrimmer {
  private static final int MIN_RECORD_COUNT = 64;

  private final Environment environment;
  private final FencedReplica target;
  private final List<FencedReplica> peers;
  private final AtomicBoolean running = new AtomicBoolean();

  HistoryTrimmer(Environment environment, FencedReplica target, List<FencedReplica> replicas) {
    this.environment = environment;
    this.target = target;
    this.peers = replicas.stream().filter(replica -> !replica.equals(target)).toList();
  }

  /** Does nothing during a pass. A pass that fails is repeated from its start. */
  void resumeTrimming(ReplicaState state) {
    if (!peers.isEmpty() && running.compareAndSet(false, true)) {
      target
          .runOperation(new FunctionCall("retain_history"), fence -> {})
          .thenCompose(
              reply ->
                  reply.readNumber() < MIN_RECORD_COUNT
                      ? CompletableFuture.allOf()
                      : runPass(state, /* peerIndex= */ 0))
          .whenComplete((unused, error) -> running.set(false));
    }
  }

  /** Either peer will do, because both have acknowledged each write that the target has missed. */
  private CompletableFuture<Void> runPass(ReplicaState state, int peerIndex) {
    return peerIndex == peers.size()
        ? CompletableFuture.allOf()
        : new TrimPass(environment, target, state, peers.get(peerIndex))
            .trimHistory()
            .exceptionallyCompose(error -> runPass(state, peerIndex + 1));
  }
}
