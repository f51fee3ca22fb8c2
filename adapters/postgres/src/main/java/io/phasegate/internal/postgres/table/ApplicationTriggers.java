package io.phasegate.internal.postgres.table;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.ResultColumns;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.internal.postgres.jdbc.TableDdl;
import io.phasegate.internal.postgres.jdbc.TableName;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Hides conversions from the application's triggers by extending their WHEN conditions. Unlike
 * session_replication_role, this needs no superuser and keeps foreign keys checked.
 */
public record ApplicationTriggers(TableName table) {
  private static final String CONDITION_NAME = "a trigger would fire for a conversion";

  /** A cascade runs at a depth above 0, and changes a row's value. */
  public static final String GUARD =
      "(current_setting('phasegate.converting', true) IS DISTINCT FROM 'on' OR pg_trigger_depth() > 0)";

  private static final Pattern WHEN_CLAUSE =
      Pattern.compile("FOR EACH (?:ROW|STATEMENT)( WHEN (.*)|) EXECUTE FUNCTION ", Pattern.DOTALL);

  /** Trigger t and its clones on the partitions, each of which is enabled by itself. */
  private static final Sql TRIGGER_PARTS =
      Sql.of(
          """
          pg_trigger part WHERE part.tgname = t.tgname AND (part.oid = t.oid
            OR part.tgparentid <> 0 AND part.tgrelid IN (SELECT relid FROM pg_partition_tree(t.tgrelid)))
          """);

  private record Trigger(
      long id, String definition, String dropStatement, List<String> restoreStatements) {}

  /** Adds the statements of a conversion, and returns the list that its commit fills. */
  @FunctionalInterface
  public interface ConversionStatements<R> {
    R addStatements();
  }

  /** Commits {@code conversion}, after extending each trigger that would fire for it. */
  public <R> R commitConversion(Pipeline pipeline, ConversionStatements<R> conversion)
      throws SQLException {
    while (true) {
      // The lock conflicts with that of CREATE TRIGGER.
      pipeline.addStatement(Sql.of("LOCK $1 IN ROW EXCLUSIVE MODE", table.quoteTableName()));
      pipeline.addCondition(
          CONDITION_NAME, Sql.of("NOT EXISTS (SELECT FROM $1)", selectUnguardedTriggers()));
      pipeline.addSetting("phasegate.converting", "on");
      R result = conversion.addStatements();
      try {
        pipeline.commit();
        return result;
      } catch (SQLException e) {
        if (!SqlErrors.findFailedCondition(e).equals(Optional.of(CONDITION_NAME))) {
          throw e;
        }
      }
      guardTriggers(pipeline);
    }
  }

  /** Names the triggers that the role lacks a privilege to create again with the guard. */
  public List<String> listRefusals(Pipeline pipeline) throws SQLException {
    return pipeline.commitTextQuery(
        Sql.of(
            """
            SELECT DISTINCT format('trigger=%s must be created again so that conversions do not fire it; run GRANT %s TO %I',
              tgname, privilege, current_user)
            FROM (SELECT t.oid, tgname, tgfoid FROM $1) triggers
              JOIN pg_depend ON classid = 'pg_trigger'::regclass AND objid = triggers.oid
              JOIN pg_proc p ON refclassid = 'pg_proc'::regclass AND p.oid = refobjid,
              LATERAL (VALUES ('USAGE ON SCHEMA ' || pronamespace::regnamespace, has_schema_privilege(pronamespace, 'USAGE')),
                ('EXECUTE ON FUNCTION ' || p.oid::regprocedure, p.oid <> tgfoid OR has_function_privilege(p.oid, 'EXECUTE'))
              ) privileges(privilege, is_granted)
            WHERE NOT is_granted ORDER BY 1
            """,
            selectUnguardedTriggers()));
  }

  private void guardTriggers(Pipeline pipeline) throws SQLException {
    List<Trigger> triggers =
        pipeline.commitQuery(
            Sql.of(
                """
                SELECT t.oid, pg_get_triggerdef(t.oid),
                  format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass),
                  ARRAY(SELECT format('ALTER TABLE ONLY %s %s TRIGGER %I', part.tgrelid::regclass,
                      CASE part.tgenabled WHEN 'A' THEN 'ENABLE ALWAYS' WHEN 'R' THEN 'ENABLE REPLICA'
                        WHEN 'D' THEN 'DISABLE' ELSE 'ENABLE' END, part.tgname)
                    FROM $2 ORDER BY (SELECT count(*) FROM pg_partition_ancestors(part.tgrelid)))
                  || ARRAY(SELECT format('COMMENT ON TRIGGER %I ON %s IS %L', part.tgname,
                      part.tgrelid::regclass, obj_description(part.oid, 'pg_trigger')) FROM $2)
                FROM $1
                """,
                selectUnguardedTriggers(), TRIGGER_PARTS),
            row ->
                new Trigger(
                    row.getLong(1),
                    row.getString(2),
                    row.getString(3),
                    ResultColumns.readList(row, 4, String[].class)));
    for (Trigger trigger : triggers) {
      TableDdl.addTableLocks(pipeline, List.of(table));
      pipeline.addCondition(
          "a trigger changed",
          Sql.of("pg_get_triggerdef($1::oid) = $2", trigger.id(), trigger.definition()));
      pipeline.addStatement(Sql.ofVerbatim(trigger.dropStatement()));
      pipeline.addStatement(Sql.ofVerbatim(addGuard(trigger.definition())));
      trigger
          .restoreStatements()
          .forEach(statement -> pipeline.addStatement(Sql.ofVerbatim(statement)));
      pipeline.commit();
    }
  }

  /** Bit 16 of tgtype is the UPDATE event. */
  private Sql selectUnguardedTriggers() {
    return Sql.of(
        """
        pg_trigger t
        WHERE tgrelid IN (SELECT $1 UNION SELECT relid FROM pg_partition_tree($1))
          AND tgtype & 16 <> 0 AND NOT tgisinternal AND tgparentid = 0
          AND CASE WHEN tgname !~ '^.?phasegate_'
            THEN strpos(pg_get_triggerdef(t.oid), 'phasegate.converting') = 0
              AND EXISTS (SELECT FROM $2 AND part.tgenabled IN ('O', 'A')) END
        """,
        table.getTableId(),
        TRIGGER_PARTS);
  }

  private static String addGuard(String definition) {
    MatchResult clause =
        WHEN_CLAUSE.matcher(Sql.maskQuotedText(definition)).results().findFirst().orElseThrow();
    String condition =
        clause.group(2) == null
            ? GUARD
            : GUARD + " AND " + definition.substring(clause.start(2), clause.end(2));
    return definition.substring(0, clause.start(1))
        + " WHEN ("
        + condition
        + ")"
        + definition.substring(clause.end(1));
  }
}
