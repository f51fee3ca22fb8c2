package io.phasegate.internal.postgres.recovery;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.protocol.StoreKind;
import java.sql.SQLException;

/**
 * The column {@code heartbeats.standbys}, in which a promoted server finds what it was to its
 * former primary. PostgreSQL gives a standby no identity but its name.
 */
final class StandbyRecords {
  /** What the stored heartbeat says about a promoted server. */
  enum Role {
    UNKNOWN,
    /** The former primary's lease depended on it. */
    DIRECT,
    /** Each commit also waited for it. */
    SYNCHRONOUS
  }

  /** The names of the synchronous standbys in the row of {@code phasegate.heartbeats}. */
  static final Sql RECORDED_SYNCHRONOUS_NAMES =
      Sql.of(
          """
          ARRAY(SELECT entry ->> 'application_name' FROM jsonb_array_elements(standbys) entry
            WHERE entry @> '{"is_synchronous": true}')
          """);

  /** A member of a quorum has every commit only if the quorum needs all of them. */
  private static final Sql CURRENT_SYNCHRONOUS_NAMES =
      Sql.of(
          """
          SELECT application_name FROM pg_stat_replication
          WHERE application_name NOT IN ('walreceiver', current_setting('cluster_name'))
          GROUP BY application_name
          HAVING every(coalesce(sync_state = 'sync' OR sync_state = 'quorum'
            AND (SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum')
              <= substring(current_setting('synchronous_standby_names') FROM '(?i)^\\s*any\\s+(\\d+)')::integer, false))
          """);

  private StandbyRecords() {}

  /** Returns the column's value for the heartbeat {@code nextCount}. */
  static Sql createNextValue(long nextCount, long loggedDepartureCount) {
    return Sql.of(
        """
        (SELECT coalesce(jsonb_agg(entry || jsonb_build_object('is_synchronous', entry ->> 'application_name' IN ($3))), '[]')
          FROM jsonb_array_elements(phasegate.describe_known_standbys(store, standbys, $1, $2)) entry)
        """,
        nextCount,
        loggedDepartureCount,
        CURRENT_SYNCHRONOUS_NAMES);
  }

  /**
   * A standby's name is the application_name of its primary_conninfo, or else its cluster_name.
   * Only its age tells a restarted standby from a restored backup of one.
   */
  static Role loadRole(Pipeline pipeline, StoreKind kind, boolean lacksManyHeartbeats)
      throws SQLException {
    Sql query =
        Sql.of(
            """
            SELECT is_synchronous IS TRUE
            FROM phasegate.heartbeats,
              jsonb_to_recordset(standbys) entry(application_name text, departure_count bigint, is_synchronous boolean),
              regexp_match((SELECT setting FROM pg_settings WHERE name = 'primary_conninfo'),
                '(?:^|[\\s?&])application_name\\s*=\\s*(?:''([^'']+)''|([^\\s&'']+))') name_match
            WHERE store = $1 AND departure_count IS NULL AND (NOT $2 OR phasegate.has_streamed_log())
              AND application_name = coalesce(name_match[1], name_match[2],
                CASE WHEN is_synchronous THEN current_setting('cluster_name') END)
            """,
            kind.name(),
            lacksManyHeartbeats);
    return pipeline
        .commitQuery(query, row -> row.getBoolean(1) ? Role.SYNCHRONOUS : Role.DIRECT)
        .stream()
        .findFirst()
        .orElse(Role.UNKNOWN);
  }
}
