package io.phasegate.internal.postgres.recovery;

/**
 * One server process with one copy of the database.
 *
 * @param runId changes with {@code databaseId}, and with each start of a server
 * @param databaseId changes with each logical copy, such as a restored dump
 * @param timeline changes with each promotion and point-in-time recovery; if the server does not
 *     report it, one "+" for each promotion of a streaming standby
 * @param statisticsResetTime changes with each crash recovery, which a backup needs too
 */
public record ServerRun(
    String runId, String databaseId, String timeline, String statisticsResetTime) {
  /** Returns whether no promotion and no logical copy lies between the two runs. */
  boolean hasSameHistory(ServerRun other) {
    return databaseId.equals(other.databaseId) && timeline.equals(other.timeline);
  }

  boolean reportsTimeline() {
    return !timeline.isEmpty() && !timeline.startsWith("+");
  }
}
