package io.phasegate.internal.postgres.schema;

import io.phasegate.internal.postgres.jdbc.Sql;
import java.util.List;

/**
 * Extends the privileges on the schema {@code phasegate} to the objects that a migration adds,
 * because {@code GRANT ON ALL TABLES} covers only the existing ones. Each new table, sequence and
 * function gets the privileges of one that every release has, including those of its owner.
 */
final class SchemaPrivileges {
  private static final String OBJECT_QUERY =
      """
      SELECT CASE relkind WHEN 'S' THEN 'SEQUENCE' ELSE 'TABLE' END AS kind, oid, oid::regclass::text AS name,
        coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner)) AS acl,
        relname IN ('control', 'revisions') AS is_template
      FROM pg_class WHERE relnamespace = 'phasegate'::regnamespace AND relkind IN ('r', 'p', 'v', 'S')
      UNION ALL SELECT 'ROUTINE', oid, oid::regprocedure::text, coalesce(proacl, acldefault('f', proowner)),
        proname = 'require_condition'
      FROM pg_proc WHERE pronamespace = 'phasegate'::regnamespace
      """;

  /** Precedes the scripts in their transaction. */
  static final Sql RECORD_EXISTING_OBJECTS =
      Sql.of(
          "SELECT set_config('phasegate.existing_objects', array_agg(kind || oid)::text, true) FROM ($1) objects",
          Sql.of(OBJECT_QUERY));

  /** Follows the scripts in their transaction. */
  static final Sql GRANT_ON_NEW_OBJECTS =
      new Sql(
          """
          DO $$
          DECLARE
            statement text;
          BEGIN
            FOR statement IN WITH objects AS (%s)
              SELECT format('GRANT %%s ON %%s %%s TO %%s', privilege_type, kind, added.name,
                CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
              FROM objects added JOIN objects template USING (kind), aclexplode(template.acl)
              WHERE template.is_template
                AND kind || added.oid <> ALL(current_setting('phasegate.existing_objects')::text[])
                AND NOT added.acl @> makeaclitem(grantee, grantor, privilege_type, false)
            LOOP
              EXECUTE statement;
            END LOOP;
          END $$
          """
              .formatted(OBJECT_QUERY),
          List.of());

  private SchemaPrivileges() {}
}
