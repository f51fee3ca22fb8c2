package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.SqlNames;

/**
 * The part of the {@link ConversionTrigger} for an INSERT in which the default of another version's
 * column has drawn a value that the conversion replaces. No function can restore the session's
 * earlier currval, so currval and lastval must fail instead of returning that value. See
 * journal/bugs/sequence-values.md.
 */
final class UnusedSequenceValues {
  /** A function in SQL or a procedural language can call nextval. */
  private static final String TEMPLATE =
      """
      default_value := NULL;
      IF current_default ~ '^nextval[(][^()]*[)]$' THEN
        BEGIN
          EXECUTE 'SELECT currval' || substr(current_default, length('nextval') + 1) INTO default_value;
        EXCEPTION WHEN object_not_in_prerequisite_state OR insufficient_privilege THEN
          default_value := NULL;
        END;
      END IF;
      IF (default_value = %2$s::text COLLATE "C") IS NOT TRUE AND EXISTS (
          SELECT FROM pg_attribute a JOIN pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum,
            regexp_matches(d.adbin, 'funcid ([0-9]+)', 'g') matches(ids)
            JOIN pg_proc p ON p.oid = matches.ids[1]::oid JOIN pg_language l ON l.oid = p.prolang
          WHERE a.attrelid = TG_RELID AND a.attname = %1$s AND p.provolatile = 'v'
            AND (p.proname = 'nextval' OR l.lanname NOT IN ('c', 'internal'))) THEN
        DISCARD SEQUENCES;
        ignored := set_config('phasegate.has_discarded_sequences', 'on', true);
      END IF;
      """;

  private UnusedSequenceValues() {}

  /**
   * Returns PL/pgSQL that needs the default of {@code column} in current_default. It keeps the
   * session's values if the statement has drawn the row's own value from that sequence afterwards.
   */
  static String formatInvalidation(ColumnPlan.Column column) {
    return TEMPLATE.formatted(
        SqlNames.quoteLiteral(column.name()), column.castValue().toSql("NEW."));
  }
}
