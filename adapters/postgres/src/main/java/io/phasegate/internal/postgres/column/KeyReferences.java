package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.ResultColumns;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.jdbc.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The foreign keys that reference the replaced columns of a primary key. They need no copies: the
 * contract adds them again as NOT VALID, which checks every later write, and its columns are equal.
 */
record KeyReferences(KeyReplacement replacement, TableName table, List<Reference> references) {

  /**
   * @param options what follows the referenced columns in its definition
   */
  record Reference(
      KeyReplacement.ForeignKey key,
      long constraintId,
      List<String> columns,
      List<String> referencedColumns,
      String options,
      boolean isValid,
      String comment,
      boolean hasNarrowColumn) {}

  /** Returns them in the order of creation, which is the order in which their triggers fire. */
  static KeyReferences load(Pipeline pipeline, TableName table, KeyReplacement replacement)
      throws SQLException {
    String namesTemplate =
        "ARRAY(SELECT attname::text FROM unnest($1) WITH ORDINALITY u(number, position) JOIN pg_attribute ON attrelid = $2 AND attnum = number ORDER BY position)";
    return new KeyReferences(
        replacement,
        table,
        pipeline.commitQuery(
            Sql.of(
                """
                SELECT nspname, relname, conname, k.oid, $3, $4,
                  substring(pg_get_constraintdef(k.oid) FROM '^(?:(?:"[^"]*"|[^")])*[)]){2}(.*)'),
                  convalidated, coalesce(obj_description(k.oid, 'pg_constraint'), ''),
                  EXISTS (SELECT FROM pg_attribute WHERE attrelid = conrelid AND attnum = ANY(conkey)
                    AND atttypid IN ('smallint'::regtype, 'integer'::regtype))
                FROM pg_constraint k JOIN pg_class t ON t.oid = conrelid JOIN pg_namespace n ON n.oid = relnamespace
                WHERE contype = 'f' AND confrelid = $1 AND conparentid = 0 AND $4 && $2 ORDER BY k.oid
                """,
                table.getTableId(),
                Sql.bindTexts(replacement.listNames()),
                Sql.of(namesTemplate, Sql.of("conkey"), Sql.of("conrelid")),
                Sql.of(namesTemplate, Sql.of("confkey"), Sql.of("confrelid"))),
            row ->
                new Reference(
                    new KeyReplacement.ForeignKey(TableName.read(row, 1), row.getString(3)),
                    row.getLong(4),
                    ResultColumns.readList(row, 5, String[].class),
                    ResultColumns.readList(row, 6, String[].class),
                    row.getString(7),
                    row.getBoolean(8),
                    row.getString(9),
                    row.getBoolean(10))));
  }

  List<String> describeReferences() {
    return references.stream()
        .map(
            reference ->
                "constraint=%s of table=%s follows at the contract%s"
                    .formatted(
                        reference.key().name(),
                        reference.key().table().table(),
                        reference.hasNarrowColumn()
                            ? "; its columns=%s keep their type and range"
                                .formatted(reference.columns())
                            : ""))
        .toList();
  }

  /** The stored plan of a referencing table's change names the columns that it references. */
  List<String> listContractBlockers(Pipeline pipeline) throws SQLException {
    List<String> blockers = new ArrayList<>();
    for (Reference reference : references) {
      KeyReplacement.ForeignKey key = reference.key();
      for (StoredColumnChange change :
          StoredColumnChange.loadAll(pipeline, key.table().toSqlTableName())) {
        if (change.stage() != StoredColumnChange.Stage.CONTRACTED
            && change.plan().findReplacedObject(key.table(), key.name()).isPresent()) {
          blockers.add(
              "the change of table=%s to version=%d copies constraint=%s; finish it first"
                  .formatted(change.format(), change.getVersion(), key.name()));
        }
      }
    }
    return blockers;
  }

  List<Long> listConstraintIds() {
    return references.stream().map(Reference::constraintId).toList();
  }

  List<KeyReplacement.ForeignKey> listValidKeys() {
    return references.stream().filter(Reference::isValid).map(Reference::key).toList();
  }

  List<String> listDrops() {
    return references.stream().map(reference -> formatAlteration(reference.key(), "DROP")).toList();
  }

  List<String> listAdditions() {
    List<String> statements = new ArrayList<>();
    for (Reference reference : references) {
      statements.add(
          "%s FOREIGN KEY (%s) REFERENCES %s (%s)%s NOT VALID"
              .formatted(
                  formatAlteration(reference.key(), "ADD"),
                  formatNames(reference.columns()),
                  table,
                  formatNames(
                      reference.referencedColumns().stream()
                          .map(replacement::translateName)
                          .toList()),
                  reference.options()));
      if (!reference.comment().isEmpty()) {
        statements.add(
            "COMMENT ON CONSTRAINT %s ON %s IS %s"
                .formatted(
                    SqlNames.quoteName(reference.key().name()),
                    reference.key().table(),
                    SqlNames.quoteLiteral(reference.comment())));
      }
    }
    return statements;
  }

  /** Blocks no writer. Does nothing if {@code key} has been dropped. */
  static void validateKey(Pipeline pipeline, KeyReplacement.ForeignKey key) throws SQLException {
    Sql query =
        Sql.of(
            "SELECT conname FROM pg_constraint WHERE conrelid = $1 AND conname = $2",
            key.table().getTableId(),
            key.name());
    if (!pipeline.commitTextQuery(query).isEmpty()) {
      ColumnDdl.commitValidation(pipeline, formatAlteration(key, "VALIDATE"));
    }
  }

  private static String formatAlteration(KeyReplacement.ForeignKey key, String action) {
    return "ALTER TABLE %s %s CONSTRAINT %s"
        .formatted(key.table(), action, SqlNames.quoteName(key.name()));
  }

  private static String formatNames(List<String> names) {
    return names.stream().map(SqlNames::quoteName).collect(Collectors.joining(", "));
  }
}
