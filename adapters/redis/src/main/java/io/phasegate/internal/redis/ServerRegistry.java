package io.phasegate.internal.redis;

import java.util.HashMap;
import java.util.Map;

/** Refuses two connections of one cache that lead to the same server process. Thread-safe. */
final class ServerRegistry {
  private final Map<ServerConnection, String> runIds = new HashMap<>();

  /** Records the process that {@code connection} has reached, or throws FAILED_PRECONDITION. */
  synchronized void registerProcess(ServerConnection connection, String runId) {
    runIds.remove(connection);
    if (runIds.containsValue(runId)) {
      throw ServerRequirements.createRefusal(
          connection.getAddress(), "is listed twice, so it would count as two replicas");
    }
    runIds.put(connection, runId);
  }
}
