package io.phasegate.internal.consensus;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Issues requests to one {@link ValueList}, and checks that they are linearizable and not lost. */
final class History {
  private final Map<Long, Integer> acknowledgedSizes = new TreeMap<>();
  private final Set<Long> refusedValues = new HashSet<>();
  private final List<String> violations = new ArrayList<>();
  private long nextValue;

  /** The largest list size that a finished request has returned. */
  private int observedSize;

  CompletableFuture<Integer> appendValue(RaftGroup<Integer> group) {
    return appendValue(group, nextValue % 3 == 0 ? Priority.CONTROL : Priority.FOREGROUND);
  }

  CompletableFuture<Integer> appendValue(RaftGroup<Integer> group, Priority priority) {
    long value = nextValue++;
    return trackRequest(
            observedSize + 1, group.proposeCommand(ValueList.encodeCommand(value, 64), priority))
        .whenComplete(
            (size, error) -> {
              if (error == null) {
                acknowledgedSizes.put(value, size);
              } else if (!PhasegateException.from(error).isOutcomeUnknown()) {
                refusedValues.add(value);
              }
            });
  }

  CompletableFuture<Integer> readSize(RaftGroup<Integer> group, ValueList state) {
    return trackRequest(observedSize, group.readLinearizable(state.values::size));
  }

  int getAcknowledgedCount() {
    return acknowledgedSizes.size();
  }

  /** Returns the violations, given the list that all replicas hold in the end. */
  List<String> findViolations(List<Long> finalValues) {
    List<String> result = new ArrayList<>(violations);
    acknowledgedSizes.forEach(
        (value, size) -> {
          if (finalValues.size() < size || !finalValues.get(size - 1).equals(value)) {
            result.add("acknowledged value=" + value + " is lost");
          }
        });
    Set<Long> excludedValues = new HashSet<>(refusedValues);
    for (long value : finalValues) {
      if (!excludedValues.add(value)) {
        result.add("value=" + value + " was applied twice or after a refusal");
      }
    }
    return result;
  }

  private CompletableFuture<Integer> trackRequest(
      int minimumSize, CompletableFuture<Integer> request) {
    return request.whenComplete(
        (size, error) -> {
          if (error == null && size < minimumSize) {
            violations.add("size=" + size + " is stale; minimumSize=" + minimumSize);
          } else if (error == null) {
            observedSize = Math.max(observedSize, size);
          } else if (PhasegateException.from(error).getCode() != ErrorCode.NOT_LEADER) {
            violations.add("unexpected error=" + error);
          }
        });
  }
}
