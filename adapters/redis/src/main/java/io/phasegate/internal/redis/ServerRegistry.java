package io.phasegate.internal.redis;

import io.phasegate.core.PhasegateException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Refuses two connections of one cache that lead to the same server process. Thread-safe. */
final class ServerRegistry {
  private final Map<ServerConnection, String> runIds = new HashMap<>();
  private @Nullable PhasegateException duplicateRefusal;

  /** Records the process that {@code connection} has reached, or throws FAILED_PRECONDITION. */
  synchronized void registerProcess(ServerConnection connection, String runId) {
    runIds.remove(connection);
    if (runIds.containsValue(runId)) {
      duplicateRefusal =
          ServerRequirements.createRefusal(
              connection.getAddress(), "is listed twice, so it would count as two replicas");
      throw duplicateRefusal;
    }
    runIds.put(connection, runId);
  }

  /** Throws the last refusal of {@link #registerProcess}, if there was one. */
  synchronized void checkNoDuplicate() {
    if (duplicateRefusal != null) {
      throw duplicateRefusal;
    }
  }
}
