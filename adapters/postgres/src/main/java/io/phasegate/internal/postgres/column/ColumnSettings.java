package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.ResultColumns;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.jdbc.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Passes the catalog's settings of each dropped column, on the table and on each partition, to the
 * columns that replace it. They can change until the contract, so the plan has only the statements
 * of their first copy, which show on which column a setting was altered.
 */
record ColumnSettings(ColumnPlan plan, List<Setting> settings) {
  /** How closely a new column follows from an old one, ascending. */
  enum Succession {
    NONE,
    /** It has a part of the old value. */
    PART,
    /** Each is computed from the other alone. */
    CONVERSION,
    RENAME
  }

  enum Kind {
    STATISTICS(Succession.PART, "ALTER TABLE ONLY %s ALTER %s SET STATISTICS %s"),
    OPTIONS(Succession.CONVERSION, "ALTER TABLE ONLY %s ALTER %s SET (%s)"),
    STORAGE(Succession.PART, "ALTER TABLE ONLY %s ALTER %s SET STORAGE %s"),
    COMPRESSION(Succession.PART, "ALTER TABLE ONLY %s ALTER %s SET COMPRESSION %s"),
    COMMENT(Succession.RENAME, "COMMENT ON COLUMN %s.%s IS %s"),
    PRIVILEGE(Succession.PART, "GRANT %4$s (%2$s) ON %1$s TO %3$s");

    private final Succession minSuccession;
    private final String template;

    Kind(Succession minSuccession, String template) {
      this.minSuccession = minSuccession;
      this.template = template;
    }
  }

  /**
   * A value that is not the default.
   *
   * @param privilege the granted action, for which {@code value} is the grantee; otherwise empty
   * @param toastableColumns the added columns whose type can have a storage mode and a compression
   */
  record Setting(
      TableName relation,
      String column,
      Kind kind,
      String value,
      String privilege,
      List<String> toastableColumns) {
    String formatStatement(String target) {
      return kind.template.formatted(relation, SqlNames.quoteName(target), value, privilege);
    }
  }

  static ColumnSettings load(Pipeline pipeline, TableName table, ColumnPlan plan)
      throws SQLException {
    Sql query =
        Sql.of(
            """
            SELECT DISTINCT nspname, relname, attname, kind, value, privilege,
              ARRAY(SELECT name FROM unnest($3, $4) added(name, type)
                JOIN pg_type ON oid = to_regtype(type) AND typstorage <> 'p')
            FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
              JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace,
              LATERAL (VALUES
                ('STATISTICS', nullif(attstattarget, -1)::text, ''),
                ('OPTIONS', array_to_string(attoptions, ', '), ''),
                ('STORAGE', CASE nullif(attstorage, typstorage) WHEN 'p' THEN 'PLAIN' WHEN 'm' THEN 'MAIN'
                  WHEN 'e' THEN 'EXTERNAL' WHEN 'x' THEN 'EXTENDED' END, ''),
                ('COMPRESSION', CASE attcompression WHEN 'p' THEN 'pglz' WHEN 'l' THEN 'lz4' END, ''),
                ('COMMENT', quote_literal(col_description(attrelid, attnum)), '')
                UNION ALL SELECT 'PRIVILEGE', CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
                    || CASE WHEN is_grantable THEN ' WITH GRANT OPTION' ELSE '' END, privilege_type
                  FROM aclexplode(attacl)) settings(kind, value, privilege)
            WHERE attrelid IN $1 AND attname = ANY($2) AND value IS NOT NULL ORDER BY 1, 2, 3, 4, 5, 6
            """,
            table.selectTree(),
            Sql.bindTexts(plan.listChangedColumns()),
            Sql.bindTexts(ColumnPlan.listNames(plan.added())),
            Sql.bindTexts(
                plan.added().stream().map(column -> column.definition().type()).toList()));
    return new ColumnSettings(
        plan,
        pipeline.commitQuery(
            query,
            row ->
                new Setting(
                    TableName.read(row, 1),
                    row.getString(3),
                    Kind.valueOf(row.getString(4)),
                    row.getString(5),
                    row.getString(6),
                    ResultColumns.readList(row, 7, String[].class))));
  }

  /** Returns the statements that set what the added columns have no setting of their own for. */
  List<String> listCopyStatements() {
    List<String> statements = new ArrayList<>();
    for (Setting setting : listOldSettings()) {
      for (String target : listTargets(setting)) {
        if (!isCopied(setting, target)
            && streamCounterparts(setting, target).allMatch(other -> isCopied(other, target))) {
          statements.add(setting.formatStatement(target));
        }
      }
    }
    return statements;
  }

  /** Returns whether {@code target} got the value of {@code setting} when it was added. */
  private boolean isCopied(Setting setting, String target) {
    return plan.copiedSettings().contains(setting.formatStatement(target));
  }

  /** Returns the settings of {@code column} with the relation and the kind of {@code setting}. */
  private Stream<Setting> streamCounterparts(Setting setting, String column) {
    return settings.stream()
        .filter(
            other ->
                other.relation().equals(setting.relation())
                    && other.column().equals(column)
                    && other.kind() == setting.kind());
  }

  List<String> describeLosses() {
    return listOldSettings().stream()
        .filter(setting -> listTargets(setting).isEmpty())
        .map(
            setting ->
                "setting=%s of column=%s is dropped".formatted(setting.kind(), setting.column()))
        .distinct()
        .toList();
  }

  /** A privilege on a column that also has other values would disclose those. */
  List<String> listRefusals() {
    return streamOldPrivileges()
        .filter(
            setting ->
                !listTargets(setting)
                    .containsAll(ColumnPlan.listNames(plan.listInputs(getOldColumn(setting)))))
        .map(
            setting ->
                "column=%s has column privileges, and is merged with other columns; revoke them, and grant them on the new columns after the change"
                    .formatted(setting.column()))
        .distinct()
        .toList();
  }

  /** Nothing shows whether a privilege that one column lacks was granted or revoked meanwhile. */
  List<String> listContractBlockers() {
    List<String> blockers = new ArrayList<>();
    for (ColumnPlan.Column dropped : plan.dropped()) {
      for (ColumnPlan.Column added : plan.listInputs(dropped)) {
        Set<String> oldGrants = formatGrants(dropped.name(), added.name());
        Set<String> newGrants = formatGrants(added.name(), added.name());
        if (getSuccession(dropped, added) == Succession.NONE
            ? !newGrants.containsAll(oldGrants)
            : !newGrants.equals(oldGrants)) {
          blockers.add(
              "column=%s has other column privileges than column=%s; grant or revoke each on both"
                  .formatted(dropped.name(), added.name()));
        }
        if (getSuccession(dropped, added) != Succession.NONE) {
          blockers.addAll(describeResetSettings(dropped.name(), added.name()));
        }
      }
    }
    return blockers;
  }

  private List<String> describeResetSettings(String dropped, String added) {
    return settings.stream()
        .filter(
            setting ->
                setting.kind() != Kind.PRIVILEGE
                    && setting.column().equals(added)
                    && isCopied(setting, added)
                    && streamCounterparts(setting, dropped).findAny().isEmpty())
        .map(
            setting ->
                "setting=%s of column=%s was reset after the change began; reset it for column=%s too, or set it again"
                    .formatted(setting.kind(), dropped, added))
        .distinct()
        .toList();
  }

  private Set<String> formatGrants(String column, String target) {
    return settings.stream()
        .filter(setting -> setting.kind() == Kind.PRIVILEGE && setting.column().equals(column))
        .map(setting -> setting.formatStatement(target))
        .collect(Collectors.toSet());
  }

  private Stream<Setting> streamOldPrivileges() {
    return listOldSettings().stream().filter(setting -> setting.kind() == Kind.PRIVILEGE);
  }

  private List<Setting> listOldSettings() {
    List<String> droppedNames = ColumnPlan.listNames(plan.dropped());
    return settings.stream().filter(setting -> droppedNames.contains(setting.column())).toList();
  }

  private ColumnPlan.Column getOldColumn(Setting setting) {
    return ColumnPlan.findColumn(plan.dropped(), setting.column()).orElseThrow();
  }

  private List<String> listTargets(Setting setting) {
    ColumnPlan.Column dropped = getOldColumn(setting);
    boolean needsToast = setting.kind() == Kind.STORAGE || setting.kind() == Kind.COMPRESSION;
    return plan.listInputs(dropped).stream()
        .filter(added -> getSuccession(dropped, added).compareTo(setting.kind().minSuccession) >= 0)
        .map(ColumnPlan.Column::name)
        .filter(name -> !needsToast || setting.toastableColumns().contains(name))
        .toList();
  }

  /** {@code added} must be an input of {@code dropped}. */
  private Succession getSuccession(ColumnPlan.Column dropped, ColumnPlan.Column added) {
    if (!List.of(dropped.name()).containsAll(added.value().listColumns())) {
      return Succession.NONE;
    } else if (plan.isRenamed(dropped)) {
      return Succession.RENAME;
    }
    return dropped.value().listColumns().equals(List.of(added.name()))
        ? Succession.CONVERSION
        : Succession.PART;
  }
}
