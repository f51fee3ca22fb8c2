-- Has a value for each column name, and one under the empty name that changes when the table is replaced
-- or rewritten, and with its primary key and its triggers.
CREATE OR REPLACE FUNCTION phasegate.compute_table_stamp(format_name text) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
  table_id regclass := coalesce(
    (SELECT phasegate.find_table(definition) FROM phasegate.formats WHERE format = format_name),
    phasegate.find_sql_table(format_name));
BEGIN
  RETURN jsonb_build_object('', concat_ws(' ', table_id::oid, pg_relation_filenode(table_id),
      (SELECT conkey FROM pg_constraint WHERE conrelid = table_id AND contype = 'p'),
      (SELECT string_agg(oid || '/' || xmin, ' ' ORDER BY oid) FROM pg_trigger
        WHERE tgrelid = table_id AND tgname IN ('phasegate_fence', 'phasegate_write', 'phasegate_delete'))))
    || (SELECT coalesce(jsonb_object_agg(attname, concat_ws(' ', attnum,
        phasegate.compute_type_digest(atttypid))), '{}')
      FROM pg_attribute WHERE attrelid = table_id AND attnum > 0 AND NOT attisdropped);
END $$;
