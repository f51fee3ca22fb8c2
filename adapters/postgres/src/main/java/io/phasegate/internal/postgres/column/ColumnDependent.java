package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * An object that dropping {@code column} would remove or break.
 *
 * @param objectId the object's OID in the catalog of its kind
 */
public record ColumnDependent(String column, Kind kind, long objectId, String description) {
  public enum Kind {
    NOT_NULL,
    DEFAULT,
    INDEX,
    CONSTRAINT,
    /** A trigger of the column's table, or its function. */
    TRIGGER,
    OTHER
  }

  public static List<ColumnDependent> listDependents(
      Pipeline pipeline, TableName table, Collection<String> columns) throws SQLException {
    List<ColumnDependent> dependents = new ArrayList<>();
    for (String column : columns) {
      dependents.addAll(
          pipeline.commitQuery(
              createQuery(table, column),
              row ->
                  new ColumnDependent(
                      column, Kind.valueOf(row.getString(1)), row.getLong(2), row.getString(3))));
    }
    return dependents;
  }

  /** The server records no dependency of a function's text or a trigger's arguments. */
  private static Sql createQuery(TableName table, String column) {
    return Sql.of(
        """
        WITH columns AS (SELECT attrelid, attnum, attnotnull FROM pg_attribute WHERE attname = $2
          AND attrelid IN (SELECT $1 UNION SELECT relid FROM pg_partition_tree($1))),
        triggers AS (SELECT t.oid, tgfoid, tgargs FROM pg_trigger t JOIN columns ON tgrelid = attrelid
          WHERE NOT tgisinternal AND tgname !~ '^.?phasegate_')
        SELECT 'NOT_NULL', 0::oid, 'NOT NULL' FROM columns WHERE attnotnull
        UNION SELECT CASE
            WHEN classid = 'pg_trigger'::regclass THEN 'TRIGGER'
            WHEN classid = 'pg_constraint'::regclass THEN 'CONSTRAINT'
            WHEN classid = 'pg_class'::regclass AND objid IN (SELECT indexrelid FROM pg_index) THEN 'INDEX'
            WHEN classid = 'pg_attrdef'::regclass AND objid IN (SELECT oid FROM pg_attrdef
              WHERE adrelid = attrelid AND adnum = attnum) THEN 'DEFAULT'
            ELSE 'OTHER' END,
          objid, replace(pg_describe_object(classid, objid, objsubid), 'rule _RETURN on ', '')
          FROM pg_depend JOIN columns
            ON refclassid = 'pg_class'::regclass AND refobjid = attrelid AND refobjsubid = attnum
          WHERE NOT EXISTS (SELECT FROM pg_constraint
            WHERE classid = 'pg_constraint'::regclass AND oid = objid AND contype = 'n')
        UNION SELECT 'TRIGGER', oid, pg_describe_object('pg_trigger'::regclass, oid, 0)
          FROM triggers WHERE position(decode('00', 'hex') || textsend($2) || decode('00', 'hex')
            IN decode('00', 'hex') || tgargs) > 0
        UNION SELECT CASE WHEN oid IN (SELECT tgfoid FROM triggers) THEN 'TRIGGER' ELSE 'OTHER' END,
          oid, pg_describe_object('pg_proc'::regclass, oid, 0)
          FROM pg_proc
          WHERE prosrc ~* $3 AND EXISTS (TABLE columns) AND oid IN $6 AND prosrc !~ $5
        UNION SELECT 'OTHER', oid, pg_describe_object('pg_proc'::regclass, oid, 0)
          FROM pg_proc WHERE prosrc ~* $3 AND oid NOT IN (SELECT tgfoid FROM triggers)
            AND (prosrc ~* $4 OR EXISTS (SELECT FROM columns JOIN pg_class t ON t.oid = attrelid
              WHERE relispartition AND lower(relname) = ANY(regexp_split_to_array(lower(prosrc), '\\W+'))))
            AND pronamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema', 'phasegate')
            AND prosrc !~ $5
        ORDER BY 3
        """,
        table.getTableId(),
        column,
        createWordPattern(column),
        createWordPattern(table.table()),
        createWordPattern("phasegate: does not use " + table.table() + "." + column),
        RowTypeUsers.selectRowFunctions(table));
  }

  static String createWordPattern(String identifier) {
    return "(?<!\\w)" + escapeName(identifier) + "(?!\\w)";
  }

  static String escapeName(String identifier) {
    return identifier.replaceAll("[\\p{Punct}&&[^_]]", "\\\\$0");
  }

  public String describeDependency() {
    return description + " depends on column=" + column;
  }
}
