package io.phasegate.internal.postgres.statement;

import static io.phasegate.internal.postgres.jdbc.SqlNames.quoteLiteral;

import io.phasegate.core.store.SqlSession.TaggedSql;
import io.phasegate.internal.postgres.jdbc.ResultColumns;
import io.phasegate.internal.postgres.jdbc.SessionQueries;
import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.statement.TableReferences.Reference;
import io.phasegate.internal.spi.SqlTableRules;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/**
 * What the catalog says about the names that one connection uses, and the SQL that was adapted to
 * that. Not thread-safe.
 */
final class RelationCache {
  /** For this long, a repeated statement can miss the DDL of another process. */
  static final Duration LEASE = Duration.ofSeconds(1);

  /**
   * The same for a function, or a permanent table that has nothing in common with a changing table.
   */
  private static final Duration UNRELATED_LEASE = Duration.ofMinutes(1);

  private static final int MAX_ENTRY_COUNT = 10_000;
  private static final int MAX_STRING_COUNT = 256;

  /**
   * Needs no privilege, and locks no table. Object IDs grow, so a relation whose ID exceeds that of
   * the table's newest trigger of Phasegate was created during the change.
   */
  private static final String QUERY =
      """
      WITH changing AS (SELECT format, version, c.oid, reltype, table_name,
          ARRAY[reltype, (SELECT typarray FROM pg_type WHERE oid = reltype)] AS row_types,
          ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum) AS columns,
          (SELECT max(t.oid) FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid
            WHERE tgrelid = c.oid AND pronamespace = to_regnamespace('phasegate')) AS trigger_id
        FROM (VALUES %s) build(format, schema_name, table_name, version)
          JOIN pg_namespace n ON nspname = schema_name::name JOIN pg_class c ON relnamespace = n.oid AND relname = table_name::name)
      SELECT ordinal, own.columns,
        ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> '' AND NOT attisdropped),
        format, version, origin.columns, is_changing, c.oid > trigger_id OR relpersistence = 't',
        relpersistence = 't' OR relkind IN ('v', 'm'),
        (SELECT count(*) > 1 AND bool_or(coalesce(pg_partition_root(oid)::oid, oid) IN (SELECT oid FROM changing))
          FROM pg_class WHERE relname = name::name AND NOT pg_is_other_temp_schema(relnamespace) AND schema_name = ''),
        CASE WHEN is_function THEN EXISTS (SELECT FROM pg_proc, changing
          WHERE proname = name::name AND pronamespace <> 'pg_catalog'::regnamespace
            AND (row_types && (coalesce(proallargtypes, proargtypes::oid[]) || prorettype) OR prosrc = ''
              OR lower(table_name) = ANY (regexp_split_to_array(lower(prosrc), '[^[:alnum:]_]+'))))
        ELSE EXISTS (SELECT FROM pg_attribute, changing WHERE attrelid = c.oid AND atttypid = ANY (row_types))
          OR is_changing IS NOT TRUE AND EXISTS (SELECT FROM changing JOIN pg_trigger ON tgrelid = changing.oid JOIN pg_proc p ON p.oid = tgfoid
            WHERE pronamespace <> to_regnamespace('phasegate') AND prosrc ~* '[[:<:]](new|old)([.][*])?[[:space:]]*([),]|::)'
              AND lower(name) = ANY (regexp_split_to_array(lower(prosrc), '[^[:alnum:]_]+'))) END,
        relkind = 'v' AND EXISTS (WITH RECURSIVE views(id) AS (SELECT c.oid UNION
            SELECT refobjid FROM views JOIN pg_rewrite r ON ev_class = id
              JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid AND refclassid = 'pg_class'::regclass)
          SELECT FROM views JOIN pg_rewrite ON ev_class = id, changing
          WHERE strpos(ev_action::text, ':varattno 0 :vartype ' || changing.reltype || ' ') > 0)
      FROM (VALUES %s) names(ordinal, schema_name, name, quoted_name, is_function)
        LEFT JOIN pg_class c ON c.oid = CASE WHEN NOT is_function THEN to_regclass(quoted_name)::oid ELSE
          (SELECT min(changing.oid) FROM changing JOIN pg_proc ON prorettype = reltype JOIN pg_namespace n ON n.oid = pronamespace
            WHERE proname = name::name AND schema_name IN ('', nspname)) END
        CROSS JOIN LATERAL (SELECT ARRAY(SELECT attname::text FROM pg_attribute
          WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum) AS columns) own
        LEFT JOIN LATERAL (SELECT *, (oid IN (c.oid, pg_partition_root(c.oid))) IS TRUE AS is_changing FROM changing
          WHERE oid IN (c.oid, pg_partition_root(c.oid)) OR relkind IN ('r', 'p') AND columns <@ own.columns
          ORDER BY is_changing DESC, cardinality(columns) DESC LIMIT 1) origin ON true
      WHERE c.oid IS NOT NULL OR is_function
      """;

  /** {@code schema} is empty if the search path resolves the name. */
  record Name(String schema, String name, boolean isFunction) {
    static Name of(Reference reference) {
      return new Name(reference.schema(), reference.table(), false);
    }

    String formatQuotedName() {
      return (schema.isEmpty() ? "" : SqlNames.quoteName(schema) + ".") + SqlNames.quoteName(name);
    }
  }

  /**
   * @param origin the changing table that it is, belongs to, or has all columns of
   * @param dependsOnSearchPath whether a changing table shares the name with another relation
   * @param hasFullRows whether it is a function that names a changing table or its row type, or a
   *     relation that has a column of that type or to which the table's trigger writes whole rows
   * @param readsWholeRow whether it is a view that reads a whole row of a changing table, possibly
   *     through other views
   */
  record Entry(
      List<String> columns,
      Set<String> generatedNames,
      Optional<Origin> origin,
      boolean dependsOnSearchPath,
      boolean hasFullRows,
      boolean readsWholeRow,
      long expiryNanos) {}

  /** {@code version} is that of the build, unless phasegate.versions names another. */
  record Origin(
      String format, int version, List<String> columns, boolean isChanging, boolean isNewer) {}

  record SqlKey(String sql, String comment, boolean standardConformingStrings) {}

  private record CachedSql(TaggedSql tagged, long expiryNanos) {}

  private final LongSupplier clock;
  private final Map<SqlKey, CachedSql> strings = new LruMap<>(MAX_STRING_COUNT);
  private final Map<Name, Entry> entries = new HashMap<>();
  private List<Object> context = List.of();

  /** A rollback of the open transaction can change the answers, so none is kept. */
  private boolean isSuspended;

  RelationCache(LongSupplier monotonicNanos) {
    clock = monotonicNanos;
  }

  /** Discards the entries if {@code newContext}, on which all of them depend, has changed. */
  void adoptContext(BaseConnection connection, List<Object> newContext) {
    isSuspended &= connection.getTransactionState() != TransactionState.IDLE;
    if (!context.equals(newContext) || entries.size() > MAX_ENTRY_COUNT) {
      entries.clear();
      strings.clear();
      context = newContext;
    }
  }

  /** Keeps no entry until the end of the transaction, whose next statement can change any. */
  void suspend() {
    isSuspended = true;
    entries.clear();
    strings.clear();
  }

  Optional<TaggedSql> findTaggedSql(SqlKey key) {
    CachedSql cached = strings.get(key);
    return cached != null && cached.expiryNanos() - clock.getAsLong() > 0
        ? Optional.of(cached.tagged())
        : Optional.empty();
  }

  /** Keeps {@code tagged} for as long as the entries of all {@code names}, on which it depends. */
  void putTaggedSql(SqlKey key, TaggedSql tagged, Collection<Name> names) {
    Map<Name, Entry> used = getCachedEntries(names);
    if (!isSuspended && used.size() == names.size()) {
      long nowNanos = clock.getAsLong();
      long leaseNanos =
          used.values().stream()
              .mapToLong(entry -> entry.expiryNanos() - nowNanos)
              .reduce(UNRELATED_LEASE.toNanos(), Math::min);
      strings.put(key, new CachedSql(tagged, nowNanos + leaseNanos));
    }
  }

  Map<Name, Entry> getCachedEntries(Collection<Name> names) {
    Map<Name, Entry> result = new HashMap<>();
    for (Name name : names) {
      Entry entry = entries.get(name);
      if (entry != null && entry.expiryNanos() - clock.getAsLong() > 0) {
        result.put(name, entry);
      }
    }
    return result;
  }

  /** Returns the relations that exist. Unlike a statement, this begins no transaction. */
  Map<Name, Entry> loadEntries(
      BaseConnection connection, List<Name> names, Map<String, Integer> changingVersions)
      throws SQLException {
    Map<Name, Entry> result = new HashMap<>();
    long nowNanos = clock.getAsLong();
    try (ResultSet row =
        SessionQueries.executeQuery(
            connection,
            QUERY.formatted(formatVersionRows(changingVersions), formatNameRows(names)))) {
      while (row.next()) {
        Optional<Origin> origin =
            row.getString(4) == null
                ? Optional.empty()
                : Optional.of(
                    new Origin(
                        row.getString(4),
                        row.getInt(5),
                        readNames(row, 6),
                        row.getBoolean(7),
                        row.getBoolean(8)));
        Duration lease = origin.isPresent() || row.getBoolean(9) ? LEASE : UNRELATED_LEASE;
        Entry entry =
            new Entry(
                readNames(row, 2),
                Set.copyOf(readNames(row, 3)),
                origin,
                row.getBoolean(10),
                row.getBoolean(11),
                row.getBoolean(12),
                nowNanos + lease.toNanos());
        Name name = names.get(row.getInt(1));
        result.put(name, entry);
        // A pool can set the search path without the wrapper.
        if (!isSuspended && !entry.dependsOnSearchPath()) {
          entries.put(name, entry);
        }
      }
    }
    return result;
  }

  private static List<String> readNames(ResultSet row, int column) throws SQLException {
    return ResultColumns.readList(row, column, String[].class);
  }

  private static String formatVersionRows(Map<String, Integer> versions) {
    List<String> rows = new ArrayList<>();
    versions.forEach(
        (format, version) ->
            rows.add(
                "(%s, %s, %s, coalesce(substring(' ' || current_setting('phasegate.versions', true) FROM %s)::integer, %d))"
                    .formatted(
                        quoteLiteral(format),
                        quoteLiteral(SqlTableRules.getSchema(format)),
                        quoteLiteral(SqlTableRules.getTableName(format)),
                        quoteLiteral(" " + format + "=([0-9]{1,9})"),
                        version)));
    return String.join(", ", rows);
  }

  private static String formatNameRows(List<Name> names) {
    List<String> rows = new ArrayList<>();
    for (Name name : names) {
      rows.add(
          "(%d, %s, %s, %s, %b)"
              .formatted(
                  rows.size(),
                  quoteLiteral(name.schema()),
                  quoteLiteral(name.name()),
                  quoteLiteral(name.formatQuotedName()),
                  name.isFunction()));
    }
    return String.join(", ", rows);
  }
}
