package io.phasegate.internal.postgres.column;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.TableName;
import io.phasegate.protocol.ColumnChange;
import io.phasegate.protocol.ErrorCode;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Decides whether a change can replace the columns of the primary key that it drops. */
record KeyPlanner(List<KeyColumn> keyColumns) {
  /** A value has the same text in each of these, and so the same cache key. */
  private static final Set<String> INTEGER_TYPES = Set.of("smallint", "integer", "bigint");

  /** A dropped column of the primary key. */
  record KeyColumn(String name, String volatileDefault, boolean isIdentity) {}

  static KeyPlanner load(Pipeline pipeline, TableName table, ColumnChange change)
      throws SQLException {
    return new KeyPlanner(
        pipeline.commitQuery(
            Sql.of(
                """
                SELECT attname, CASE WHEN EXISTS (SELECT FROM regexp_matches(adbin::text, 'funcid ([0-9]+)', 'g') id
                    JOIN pg_proc p ON p.oid = id[1]::oid WHERE provolatile = 'v')
                  THEN phasegate.get_column_default(attrelid, attname) ELSE '' END, attidentity <> ''
                FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY(conkey)
                  LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
                WHERE conrelid = $1 AND contype = 'p' AND attname = ANY($2) ORDER BY attnum
                """,
                table.getTableId(),
                Sql.bindTexts(ColumnRefusals.listDroppedNames(change))),
            row -> new KeyColumn(row.getString(1), row.getString(2), row.getBoolean(3))));
  }

  List<String> listNames() {
    return keyColumns.stream().map(KeyColumn::name).toList();
  }

  /** Returns the replacement for {@code plan}. Throws FAILED_PRECONDITION if there is none. */
  KeyReplacement planReplacement(ColumnPlan plan) {
    if (keyColumns.isEmpty()) {
      return KeyReplacement.NONE;
    }
    List<KeyReplacement.Column> columns = new ArrayList<>();
    for (KeyColumn key : keyColumns) {
      ColumnPlan.Column dropped = ColumnPlan.findColumn(plan.dropped(), key.name()).orElseThrow();
      ColumnPlan.Column successor =
          plan.listInputs(dropped).stream()
              .filter(input -> isReplacement(dropped, input))
              .findFirst()
              .orElseThrow(
                  () ->
                      createRefusal(
                          "column=%1$s belongs to the primary key, so it can only be renamed, or replaced by another integer type with addColumn(NEW, TYPE, \"%1$s\") and dropColumn(\"%1$s\", NEW)"
                              .formatted(key.name())));
      if ((key.isIdentity() || !key.volatileDefault().isEmpty())
          && successor.definition().hasDefault()) {
        throw createRefusal(
            "column=%s gets the generated values of column=%s; remove its DEFAULT"
                .formatted(successor.name(), key.name()));
      }
      columns.add(
          new KeyReplacement.Column(
              key.name(), successor.name(), key.volatileDefault(), key.isIdentity()));
    }
    if (plan.listChangedColumns().size() > 2 * columns.size()) {
      throw createRefusal(
          "version=%d replaces columns=%s of the primary key; change its other columns in another version"
              .formatted(plan.version(), listNames()));
    }
    return new KeyReplacement(columns, List.of());
  }

  /** Returns why the trigger could not generate the keys of {@code key} as the server does. */
  static List<String> listStartRefusals(Pipeline pipeline, TableName table, KeyReplacement key)
      throws SQLException {
    if (key.columns().isEmpty()) {
      return List.of();
    }
    return pipeline.commitTextQuery(
        Sql.of(
            """
            SELECT format('column=%s is an identity that accepts explicit keys, after which currval and lastval would be wrong; '
                'if no INSERT supplies a key, run ALTER TABLE %s ALTER %I SET GENERATED ALWAYS, '
                'or else replace the identity by a sequence as in docs/reference/column-changes.md', attname, $3, attname)
              FROM pg_attribute WHERE attrelid = $1 AND attname = ANY($2) AND attidentity = 'd'
            UNION SELECT format('role=%s could not evaluate the default of column=%s in a trigger; run GRANT USAGE ON SCHEMA %s TO %I',
                rolname, attname, used.schema, rolname)
              FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
                JOIN pg_attrdef d ON adrelid = attrelid AND adnum = attnum
                JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid,
                pg_identify_object(refclassid, refobjid, 0) used, pg_roles r
              WHERE attrelid = $1 AND attname = ANY($2) AND has_any_column_privilege(r.oid, c.oid, 'INSERT')
                AND has_schema_privilege(r.oid, relnamespace, 'USAGE')
                AND NOT has_schema_privilege(r.oid, to_regnamespace(used.schema)::oid, 'USAGE')
            ORDER BY 1
            """,
            table.getTableId(), Sql.bindTexts(key.listNames()), table.toString()));
  }

  private static boolean isReplacement(ColumnPlan.Column dropped, ColumnPlan.Column added) {
    ColumnDefinition first = dropped.definition();
    ColumnDefinition second = added.definition();
    return isCopyOf(dropped.value(), added.name())
        && isCopyOf(added.value(), dropped.name())
        && (INTEGER_TYPES.containsAll(List.of(first.type(), second.type()))
            || (first.type().equals(second.type())
                && first.collateClause().equals(second.collateClause())));
  }

  private static boolean isCopyOf(RowExpression value, String column) {
    RowExpression plain = RowExpression.ofColumn(column);
    return value.equals(plain)
        || INTEGER_TYPES.stream()
            .anyMatch(type -> value.text().equals("(" + plain.text() + ")::" + type));
  }

  /**
   * The conversion identifies a deleted and inserted row by a key that its writer sees, which is
   * not the primary key for every version during a replacement. So no other change overlaps one.
   *
   * @param plans the uncontracted ones, ascending
   */
  static void checkNoOverlap(List<ColumnPlan> plans) {
    if (plans.size() > 1 && plans.stream().anyMatch(ColumnPlan::replacesKey)) {
      throw createRefusal(
          "a change of the primary key cannot overlap another; finish the change to version=%d first"
              .formatted(plans.get(0).version()));
    }
  }

  private static PhasegateException createRefusal(String message) {
    return new PhasegateException(ErrorCode.FAILED_PRECONDITION, message);
  }
}
