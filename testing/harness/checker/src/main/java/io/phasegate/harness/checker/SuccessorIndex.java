package io.phasegate.harness.checker;

import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Finds a write that is ordered after a given one, among those that ended before a time. */
final class SuccessorIndex {
  private final WriteIndex latestInvoked;
  private final WriteIndex latestCurrent;

  SuccessorIndex(List<Write> writes, ToLongFunction<Write> endMicros) {
    latestInvoked = new WriteIndex(writes.stream(), endMicros, write -> write.invokedMicros);
    latestCurrent = new WriteIndex(writes.stream(), endMicros, write -> write.currentAfterMicros);
  }

  @Nullable Write findSuccessor(Write source, long limitMicros) {
    Write candidate = latestInvoked.findHighest(limitMicros, source);
    if (candidate != null && source.appliedByMicros < candidate.invokedMicros) {
      return candidate;
    }
    // Reads order two concurrent writes. If the candidate preceded the source instead, the read of
    // the candidate is the stale one, and the case above reports it.
    candidate = latestCurrent.findHighest(limitMicros, source);
    return candidate != null
            && source.appliedByMicros < candidate.currentAfterMicros
            && source.invokedMicros <= candidate.appliedByMicros
        ? candidate
        : null;
  }
}
