-- Returns whether each write of a SQL table records its rows under this format and the primary key.
CREATE OR REPLACE FUNCTION phasegate.is_recorded(format_name text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
  table_id regclass := phasegate.find_sql_table(format_name);
  key_expression text := phasegate.format_key_expression(jsonb_build_object(
    'keyColumns', ARRAY(SELECT attname FROM phasegate.list_key_columns(table_id))), 'OLD');
BEGIN
  RETURN (SELECT count(*) = 2 FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
    WHERE tgrelid = table_id AND tgenabled = 'A' AND (tgname = 'phasegate_fence'
      OR tgname = 'phasegate_write' AND strpos(prosrc, ':= ' || key_expression || ';') > 0
        AND proname = 'record_' || left(encode(sha256(convert_to(format_name, 'UTF8')), 'hex'), 32)));
END $$;
