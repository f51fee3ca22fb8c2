package io.phasegate.internal.postgres.jdbc;

import java.sql.SQLException;
import java.util.Properties;
import org.postgresql.Driver;
import org.postgresql.hostchooser.GlobalHostStatusTracker;
import org.postgresql.hostchooser.HostStatus;
import org.postgresql.jdbc.PgConnection;

/**
 * Directs the new connections of an application's pool. The driver takes the first writable host of
 * a URL, which can be a former primary, and passes over one that it has recently found read-only.
 */
public final class HostStatuses {
  private HostStatuses() {}

  /** Reports whether the host of {@code connection} is the cluster's primary. */
  public static void reportHost(PgConnection connection, boolean isPrimary) throws SQLException {
    Properties parameters = Driver.parseURL(connection.getURL(), /* defaults= */ null);
    // With any other value, the pool could take a standby instead, and would keep it.
    if (parameters != null
        && parameters.getProperty("targetServerType", "").matches("primary|master")) {
      GlobalHostStatusTracker.reportHostStatus(
          connection.getQueryExecutor().getHostSpec(),
          isPrimary ? HostStatus.Primary : HostStatus.Secondary);
    }
  }
}
