package io.phasegate.internal.postgres.table;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.TableName;
import io.phasegate.protocol.ErrorCode;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Finds the properties of a table under which a guarantee would not hold. */
public final class TableProperties {
  private TableProperties() {}

  static List<String> listProblems(Pipeline pipeline, TableMapping mapping) throws SQLException {
    Set<String> writtenColumns =
        new HashSet<>(mapping.getColumnTypes(mapping.versions().keySet()).keySet());
    Optional.ofNullable(mapping.payloadColumn()).ifPresent(writtenColumns::add);
    return pipeline.commitTextQuery(
        Sql.of(
            """
            SELECT 'it does not exist' WHERE $1 IS NULL
            UNION ALL SELECT problem FROM pg_class, LATERAL (VALUES
              ('views, partitioning and inheritance are not supported',
                relkind <> 'r' OR EXISTS (SELECT FROM pg_inherits WHERE $1 IN (inhrelid, inhparent))),
              ('it is UNLOGGED or temporary, so a crash would erase its rows', relpersistence <> 'p'),
              ('its row security policies can hide rows from role=' || current_user,
                row_security_active(oid)),
              ('role=' || current_user || ' does not own it', NOT pg_has_role(relowner, 'USAGE'))
              ) checks(problem, found) WHERE oid = $1 AND found
            UNION ALL SELECT 'no unique index has exactly keyColumns=' || $2::text
              WHERE $1 IS NOT NULL AND NOT EXISTS (SELECT FROM pg_index
                WHERE indrelid = $1 AND indisunique AND indisvalid AND indimmediate
                  AND indpred IS NULL AND indnkeyatts = cardinality($2)
                  AND $2 <@ ARRAY(SELECT attname::text FROM pg_attribute
                    WHERE attrelid = indrelid AND attnum = ANY(indkey[0:indnkeyatts - 1])))
            UNION ALL SELECT 'key column=' || attname || ' has the nondeterministic collation='
                || collname || ', so one row would have several cache keys'
              FROM pg_attribute JOIN pg_collation c ON c.oid = attcollation
              WHERE attrelid = $1 AND attname = ANY($2) AND NOT collisdeterministic
            UNION ALL SELECT 'mapped column=' || attname || ' is GENERATED ALWAYS'
              FROM pg_attribute
              WHERE attrelid = $1 AND attname = ANY($3) AND (attgenerated <> '' OR attidentity = 'a')
            UNION ALL SELECT 'mapped column=' || name || ' has the reserved prefix phasegate_'
              FROM unnest($3) name WHERE starts_with(name, 'phasegate_')
            UNION ALL SELECT 'rule=' || rulename || ' rewrites its statements'
              FROM pg_rewrite WHERE ev_class = $1 AND ev_type <> '1'
            UNION ALL SELECT 'it belongs to format=' || format FROM phasegate.formats
              WHERE format <> $4 AND phasegate.find_table(definition) = $1
            """,
            mapping.getTableId(),
            Sql.bindTexts(mapping.keyColumns()),
            Sql.bindTexts(writtenColumns),
            mapping.format()));
  }

  /** Returns why {@code addedColumnCount} columns cannot be added to the table. */
  public static List<String> listAdditionProblems(
      Pipeline pipeline, TableName table, int addedColumnCount) throws SQLException {
    return pipeline.commitTextQuery(
        Sql.of(
            """
            SELECT 'columnCount=' || relnatts + $2 || ', dropped columns included, would '
                || 'exceed the limit of 1600; copy the rows to a new table'
              FROM pg_class WHERE oid = $1 AND relnatts + $2 > 1600
            """,
            table.getTableId(),
            addedColumnCount));
  }

  /** Returns why new columns cannot have {@code types}. */
  static List<String> listTypeProblems(Pipeline pipeline, Collection<String> types)
      throws SQLException {
    return pipeline.commitTextQuery(
        Sql.of(
            """
            WITH RECURSIVE types(name, id) AS (
              SELECT name, to_regtype(name)::oid FROM unnest($1) name
              UNION SELECT name, typbasetype FROM types JOIN pg_type ON oid = id AND typtype = 'd')
            SELECT 'type=' || name || ' does not exist' FROM types WHERE id IS NULL
            UNION SELECT 'type=' || name || ' is a domain with a constraint, so adding its column '
                || 'would rewrite the table under an exclusive lock'
              FROM types JOIN pg_type ON oid = id
              WHERE typnotnull OR EXISTS (SELECT FROM pg_constraint WHERE contypid = id)
            """,
            Sql.bindTexts(types)));
  }

  /** Returns the triggers of an enforced table that were dropped or disabled. */
  static List<String> listTriggerProblems(Pipeline pipeline, TableMapping mapping)
      throws SQLException {
    return pipeline.commitTextQuery(
        Sql.of(
            """
            SELECT 'trigger=' || name || ' is absent or not always enabled; run phasegate enforce'
            FROM unnest('{phasegate_fence,phasegate_revision,phasegate_write,phasegate_delete}'::text[]) name
            WHERE NOT EXISTS (SELECT FROM pg_trigger
              WHERE tgrelid = $1 AND tgname = name AND tgenabled = 'A')
            """,
            mapping.getTableId()));
  }

  /** Throws an exception with {@code code} unless {@code problems} is empty. */
  static void checkProblems(ErrorCode code, TableMapping mapping, List<String> problems) {
    if (!problems.isEmpty()) {
      throw new PhasegateException(
          code, "table=" + mapping.quoteTableName().text() + ": " + String.join("; ", problems));
    }
  }
}
