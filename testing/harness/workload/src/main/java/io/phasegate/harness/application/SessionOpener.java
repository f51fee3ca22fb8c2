package io.phasegate.harness.application;

import io.phasegate.client.Phasegate;
import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.Operation;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/** Opens the sessions of a process, each with its own state and coordinator connection. */
final class SessionOpener {
  private final IntFunction<Phasegate.Builder> builderFactory;
  private final Recorder recorder;
  private final AtomicInteger sessionCount = new AtomicInteger();

  /** The argument of {@code builderFactory} is the session's number of backfill threads. */
  SessionOpener(IntFunction<Phasegate.Builder> builderFactory, Recorder recorder) {
    this.builderFactory = builderFactory;
    this.recorder = recorder;
  }

  CompletableFuture<Session> openSession(int backfillThreadCount) {
    int index = sessionCount.getAndIncrement();
    HistoryEntry entry = recorder.beginSessionEntry(Operation.SESSION_OPEN, index);
    return builderFactory
        .apply(backfillThreadCount)
        .stateListener(state -> recorder.recordAdoption(index, state))
        .connectAsync()
        .whenComplete((client, error) -> recorder.completeEntry(entry, error))
        .thenApply(client -> new Session(client, index, recorder));
  }
}
