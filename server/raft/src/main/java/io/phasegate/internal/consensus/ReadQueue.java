package io.phasegate.internal.consensus;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The reads of one group that wait for the next quorum round. Thread-safe. */
final class ReadQueue {
  private static final int MAX_READ_COUNT = 65_536;

  /** A query and the future of its result. */
  record Read<T>(Supplier<T> query, CompletableFuture<T> result) {
    void runQuery() {
      try {
        result.complete(query.get());
      } catch (RuntimeException e) {
        result.completeExceptionally(e);
      }
    }
  }

  private List<Read<?>> reads = new ArrayList<>();

  /** Queues {@code query}, or throws OVERLOADED. */
  synchronized <T> CompletableFuture<T> addRead(Supplier<T> query) {
    if (reads.size() >= MAX_READ_COUNT) {
      throw new PhasegateException(
          ErrorCode.OVERLOADED, "pendingReadCount=" + reads.size() + " has reached the limit");
    }
    Read<T> read = new Read<>(query, new CompletableFuture<>());
    reads.add(read);
    return read.result();
  }

  synchronized List<Read<?>> takeReads() {
    if (reads.isEmpty()) {
      return List.of();
    }
    List<Read<?>> taken = reads;
    reads = new ArrayList<>();
    return taken;
  }

  /** Runs {@code reads} in order, and removes each from the list, which would keep its result. */
  static void runReads(List<Read<?>> reads) {
    Collections.reverse(reads);
    while (!reads.isEmpty()) {
      reads.remove(reads.size() - 1).runQuery();
    }
  }

  static void refuseReads(List<Read<?>> reads, PhasegateException refusal) {
    reads.forEach(read -> read.result().completeExceptionally(refusal));
  }
}
