package io.phasegate.internal.consensus;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.rpc.PeerRefusals;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the operator's next action for a replica that waits for its peers. It never names {@code
 * trust-disk} while a missing peer runs, because that peer's data is not lost. Not thread-safe.
 */
final class SurveyAdvice {
  /** A refused connection is sometimes reset before its reason has arrived. */
  private static final Duration MAX_REFUSAL_AGE = Duration.ofSeconds(5);

  private record Refusal(String reason, long timeNanos) {}

  private final Map<String, Refusal> refusalsByNodeId = new HashMap<>();

  void recordFailure(String nodeId, PhasegateException failure, long nowNanos) {
    if (PeerRefusals.isRefusal(failure)) {
      recordRefusal(nodeId, String.valueOf(failure.getMessage()), nowNanos);
    }
  }

  void recordRefusal(String nodeId, String reason, long nowNanos) {
    refusalsByNodeId.put(nodeId, new Refusal(reason, nowNanos));
  }

  String getNextAction(List<String> silentNodeIds, long nowNanos) {
    for (String nodeId : silentNodeIds) {
      Refusal refusal = refusalsByNodeId.get(nodeId);
      if (refusal != null && nowNanos - refusal.timeNanos() < MAX_REFUSAL_AGE.toNanos()) {
        return "node=%s runs but gives no report, so correct this first: %s"
            .formatted(nodeId, refusal.reason());
      }
    }
    return "see `phasegate replica trust-disk --help`";
  }
}
