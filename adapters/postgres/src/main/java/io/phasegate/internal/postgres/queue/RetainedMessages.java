package io.phasegate.internal.postgres.queue;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.protocol.SettledRange;
import java.util.List;

/**
 * The messages that a recovered table first learns as settled. It may have lost their steps, so it
 * retains their markers. If a restored queue delivers one again, it runs the steps that have no
 * marker.
 */
public final class RetainedMessages {
  private RetainedMessages() {}

  /**
   * Retains the new parts of the ascending {@code ranges} that belong to the first reading since a
   * recovery. Call it with the source's lock, before the ranges are stored as settled. A queue in
   * the same database is always restored with the table, and so needs none.
   */
  public static void addRanges(
      Pipeline pipeline, String source, List<SettledRange> ranges, long readingEnd) {
    if (ranges.isEmpty() || readingEnd == 0) {
      return;
    }
    pipeline.addStatement(
        Sql.of(
            """
            INSERT INTO phasegate.retention_windows AS t
            SELECT $1, sequence_floor, 0, $2 FROM phasegate.heartbeats
            WHERE store = 'TABLE' AND sequence_floor > 0 AND NOT EXISTS (TABLE phasegate.partitions)
            ON CONFLICT (source) DO UPDATE
            SET sequence_floor = excluded.sequence_floor, start_sequence = 0, end_sequence = $2
            WHERE t.sequence_floor <> excluded.sequence_floor
            """,
            source,
            readingEnd));
    long end = ranges.get(ranges.size() - 1).getEnd();
    pipeline.addStatement(
        Sql.of(
            """
            INSERT INTO phasegate.retained_ranges
            SELECT $1, lower(retained), upper(retained) FROM phasegate.retention_windows w, unnest(
              (SELECT range_agg(int8range(low, high)) FROM unnest($2, $3) reported(low, high))
              * int8multirange(int8range(w.start_sequence, w.end_sequence))
              - (SELECT coalesce(range_agg(int8range(s.start_sequence, s.end_sequence)), '{}')
                FROM phasegate.settled_ranges s
                WHERE s.source = $1 AND s.end_sequence > w.start_sequence AND s.start_sequence < $4)) retained
            WHERE w.source = $1 AND w.start_sequence < w.end_sequence
            """,
            source,
            Sql.bindLongs(ranges.stream().map(SettledRange::getStart).toList()),
            Sql.bindLongs(ranges.stream().map(SettledRange::getEnd).toList()),
            end));
    // A range that later arrives below the start was settled after the recovery.
    pipeline.addStatement(
        Sql.of(
            """
            UPDATE phasegate.retention_windows SET start_sequence = least(end_sequence, $2)
            WHERE source = $1 AND start_sequence < least(end_sequence, $2)
            """,
            source,
            end));
  }

  public static Sql createRetainedCondition(String source, Sql sequence) {
    return Sql.of(
        """
        coalesce((SELECT r.start_sequence <= $2 FROM phasegate.retained_ranges r
          WHERE r.source = $1 AND r.end_sequence > $2 ORDER BY r.end_sequence LIMIT 1), false)
        """,
        source,
        sequence);
  }

  /** Makes the message unsettled if it is retained, under the source's {@code lockId}. */
  public static void reopenMessage(Pipeline pipeline, String source, long sequence, long lockId) {
    Sql isRetained = createRetainedCondition(source, Sql.of("$1", sequence));
    pipeline.addStatement(Sql.of("SELECT pg_advisory_xact_lock($1) WHERE $2", lockId, isRetained));
    for (Sql table :
        List.of(Sql.of("phasegate.settled_ranges"), Sql.of("phasegate.retained_ranges"))) {
      pipeline.addStatement(
          Sql.of(
              """
              WITH removed AS (
                DELETE FROM $1 WHERE source = $2 AND start_sequence <= $3 AND $4 AND end_sequence = (
                  SELECT min(end_sequence) FROM $1 WHERE source = $2 AND end_sequence > $3)
                RETURNING int8multirange(int8range(start_sequence, end_sequence)) AS sequences)
              INSERT INTO $1 SELECT $2, lower(part), upper(part)
              FROM removed, unnest(sequences - int8multirange(int8range($3, $3 + 1))) part
              """,
              table,
              source,
              sequence,
              isRetained));
    }
  }
}
