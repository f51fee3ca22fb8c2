package io.phasegate.internal.postgres.jdbc;

import org.postgresql.jdbc.PgConnection;

/**
 * With {@code prepareThreshold=-1}, the driver describes all statements of a string before it runs
 * the first. That fails for the library's strings, which start by ending a failed savepoint.
 */
public final class ForcedDescribe {
  private ForcedDescribe() {}

  /** Turns that mode off, and returns the action that restores it. */
  public static Runnable suspendMode(PgConnection connection) {
    int threshold = connection.getPrepareThreshold();
    if (threshold >= 0) {
      return () -> {};
    }
    boolean forcesBinary = connection.getForceBinary();
    connection.setPrepareThreshold(1);
    connection.setForceBinary(false);
    return () -> {
      connection.setPrepareThreshold(threshold);
      connection.setForceBinary(forcesBinary);
    };
  }
}
