package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.jdbc.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * The statements with which a contract moves the primary key, its generators and its references to
 * the new columns. None reads a row. Both lists are empty for any other change.
 *
 * @param preparations precede the drop of the old columns
 * @param completions follow the renaming of the copies
 */
record KeyContract(KeyReferences references, List<String> preparations, List<String> completions) {

  static KeyContract load(Pipeline pipeline, TableName table, ColumnPlan plan) throws SQLException {
    KeyReplacement key = plan.key();
    if (!plan.replacesKey()) {
      return new KeyContract(new KeyReferences(key, table, List.of()), List.of(), List.of());
    }
    KeyReferences references = KeyReferences.load(pipeline, table, key);
    List<String> preparations = new ArrayList<>(references.listDrops());
    preparations.addAll(key.listDefaultRestorations(table, /* isContract= */ true));
    for (KeyReplacement.Column column : key.columns()) {
      if (column.identity()) {
        preparations.addAll(pipeline.commitTextQuery(createIdentityQuery(table, column)));
      }
    }
    List<String> completions =
        new ArrayList<>(pipeline.commitTextQuery(createKeyQuery(table, key)));
    completions.addAll(references.listAdditions());
    return new KeyContract(references, preparations, completions);
  }

  /**
   * Returns what remains to give the sequences to the new columns. It must commit before the tables
   * are locked, because writers lock a sequence and its table in either order.
   */
  static List<String> listSequenceMoves(Pipeline pipeline, TableName table, ColumnPlan plan)
      throws SQLException {
    List<String> statements = new ArrayList<>();
    for (KeyReplacement.Column column : plan.key().columns()) {
      if (!column.identity()) {
        String type =
            ColumnPlan.findColumn(plan.added(), column.successor())
                .orElseThrow()
                .definition()
                .type();
        statements.addAll(pipeline.commitTextQuery(createSequenceQuery(table, column, type)));
      }
    }
    return statements;
  }

  /** Returns the sequence that {@code column} owns, or NULL. */
  static Sql selectOwnedSequence(TableName table, String column) {
    return Sql.of(
        "(SELECT pg_get_serial_sequence(attrelid::regclass::text, attname)::regclass FROM pg_attribute WHERE attrelid = $1 AND attname = $2)",
        table.getTableId(),
        column);
  }

  /** The copy of the key's index has taken its name. */
  private static Sql createKeyQuery(TableName table, KeyReplacement key) {
    return Sql.of(
        """
        SELECT statement FROM pg_constraint, obj_description(oid, 'pg_constraint') comment, LATERAL (
          SELECT 1, format('ALTER TABLE %s ADD CONSTRAINT %I PRIMARY KEY USING INDEX %I', $2, conname, conname)
          UNION ALL SELECT 2, format('COMMENT ON CONSTRAINT %I ON %s IS %L', conname, $2, comment)
            WHERE comment IS NOT NULL) statements(position, statement)
        WHERE conrelid = $1 AND contype = 'p' AND EXISTS (SELECT FROM pg_attribute
          WHERE attrelid = conrelid AND attnum = ANY(conkey) AND attname = ANY($3))
        ORDER BY position
        """,
        table.getTableId(), table.toString(), Sql.bindTexts(key.listNames()));
  }

  /** AS raises only a limit that was that of the sequence's type. */
  private static Sql createSequenceQuery(
      TableName table, KeyReplacement.Column column, String successorType) {
    return Sql.of(
        """
        SELECT statement FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid, LATERAL (
          SELECT format('ALTER SEQUENCE %s OWNED BY %s', seqrelid::regclass, $3) WHERE seqrelid = $1
          UNION ALL SELECT format('ALTER SEQUENCE %s AS %s', seqrelid::regclass, t.oid::regtype)
            FROM pg_type t WHERE t.oid = to_regtype($4) AND typname IN ('int4', 'int8')
              AND typlen > (SELECT typlen FROM pg_type WHERE oid = seqtypid)
              AND pg_has_role(relowner, 'USAGE')) statements(statement)
        WHERE seqrelid IN ($1, to_regclass(replace(substring($2 FROM '^nextval[(]''(.*)''::regclass[)]'), '''''', '''')))
        """,
        selectOwnedSequence(table, column.name()),
        Sql.of(
            "coalesce(nullif(phasegate.get_column_default($1, $2::name), ''), $3)",
            table.getTableId(),
            column.successor(),
            column.volatileDefault()),
        table + "." + SqlNames.quoteName(column.successor()),
        successorType);
  }

  /**
   * An identity's sequence cannot move, so a new one takes its name, options, privileges and
   * position. The rename locks the former one against nextval until the commit drops it.
   */
  private static Sql createIdentityQuery(TableName table, KeyReplacement.Column column) {
    return Sql.of(
        """
        SELECT statement FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid
          JOIN pg_type t ON t.oid = seqtypid JOIN pg_attribute ON attrelid = $2 AND attname = $3,
          format('%s.%I', relnamespace::regnamespace, relname) name, concat('phasegate_sequence_', seqrelid) former_name,
          power(2::numeric, 8 * t.typlen - 1) type_limit, LATERAL (
          SELECT 1, format('ALTER SEQUENCE %s RENAME TO %I', name, former_name)
          UNION ALL SELECT 2, format('ALTER TABLE %s ALTER %I ADD GENERATED %s AS IDENTITY (%s)', $4, $5,
            CASE attidentity WHEN 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END,
            concat_ws(' ', 'SEQUENCE NAME ' || name, 'INCREMENT ' || seqincrement, 'START ' || seqstart,
              'CACHE ' || seqcache, CASE WHEN seqcycle THEN 'CYCLE' END,
              CASE WHEN seqincrement > 0 OR seqmin <> -type_limit THEN 'MINVALUE ' || seqmin END,
              CASE WHEN seqincrement < 0 OR seqmax <> type_limit - 1 THEN 'MAXVALUE ' || seqmax END))
          UNION ALL SELECT 3, format('SELECT setval(%L, last_value, is_called) FROM %s.%I',
            name, relnamespace::regnamespace, former_name)
          UNION ALL SELECT 4, format('GRANT %s ON SEQUENCE %s TO %s%s', privilege_type, name,
              CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
              CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END)
            FROM aclexplode(relacl) WHERE grantee <> relowner) statements(position, statement)
        WHERE seqrelid = $1 AND attidentity <> '' ORDER BY position
        """,
        selectOwnedSequence(table, column.name()),
        table.getTableId(),
        column.name(),
        table.toString(),
        column.successor());
  }
}
