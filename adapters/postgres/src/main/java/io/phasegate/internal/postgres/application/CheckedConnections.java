package io.phasegate.internal.postgres.application;

import io.phasegate.internal.postgres.jdbc.HostStatuses;
import io.phasegate.internal.postgres.jdbc.PoolerDateStyle;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.RequestHeader;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PgConnection;

/**
 * Checks each connection of an application's pool once in each generation, because its queries pass
 * no fence. Thread-safe.
 */
public final class CheckedConnections {
  private record Identity(long clusterId, long generation) {}

  private final Map<BaseConnection, Identity> identities =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** Returns why the database of {@code connection} is not that of {@code header}, if it is not. */
  Optional<String> findMismatch(PgConnection connection, RequestHeader header) throws SQLException {
    Identity expected =
        new Identity(header.getClusterId(), Generations.getGeneration(header.getEpoch()));
    if (expected.clusterId() == 0 || expected.equals(identities.get(connection))) {
      return Optional.empty();
    }
    PoolerDateStyle.normalizeSetting(connection);
    Optional<String> mismatch =
        isSchemaForbidden(connection)
            ? comparePublishedIdentity(connection, expected)
            : queryMismatch(connection, header);
    if (mismatch.isEmpty()) {
      identities.put(connection, expected);
    }
    HostStatuses.reportHost(connection, /* isPrimary= */ mismatch.isEmpty());
    return mismatch;
  }

  private static Optional<String> queryMismatch(BaseConnection connection, RequestHeader header)
      throws SQLException {
    // Unlike a statement, this begins no transaction.
    try (ResultSet row =
        connection.execSQLQuery(
            "SELECT phasegate.find_identity_mismatch("
                + header.getClusterId()
                + ", "
                + header.getEpoch()
                + ")")) {
      row.next();
      return Optional.ofNullable(row.getString(1));
    } catch (SQLException e) {
      if (!SqlErrors.isUndefinedFunction(e)) {
        throw e;
      }
      return Optional.of("the database lacks the schema phasegate of this release");
    }
  }

  /** Reads the result of {@code phasegate.publish_identity}, which needs no privilege. */
  private static Optional<String> comparePublishedIdentity(
      BaseConnection connection, Identity expected) throws SQLException {
    try (ResultSet row =
        connection.execSQLQuery(
            """
            SELECT numbers[1], numbers[2] FROM (SELECT split_part(prosrc, '''', 2)::bigint[] AS numbers FROM pg_proc
              WHERE proname = 'get_identity' AND pronamespace = to_regnamespace('phasegate')) published
            """)) {
      Identity published =
          row.next() ? new Identity(row.getLong(1), row.getLong(2)) : new Identity(0, 0);
      return published.clusterId() == expected.clusterId()
              && published.generation() >= expected.generation()
          ? Optional.empty()
          : Optional.of(
              "the database has clusterId=%016x and generation=%d, but the process has clusterId=%016x and generation=%d"
                  .formatted(
                      published.clusterId(),
                      published.generation(),
                      expected.clusterId(),
                      expected.generation()));
    }
  }

  /**
   * Such a role can call no function of the schema, and write no enforced table. Begins no
   * transaction.
   */
  static boolean isSchemaForbidden(BaseConnection connection) throws SQLException {
    try (ResultSet row =
        connection.execSQLQuery(
            "SELECT NOT has_schema_privilege(to_regnamespace('phasegate')::oid, 'USAGE')")) {
      return row.next() && row.getBoolean(1);
    }
  }
}
