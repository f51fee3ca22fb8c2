-- Returns the columns of a table that the view reads into which the client's statement inserts.
CREATE OR REPLACE FUNCTION phasegate.list_view_columns(table_id oid) RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
  prefix text := extract(epoch FROM statement_timestamp()) || ':' || pg_trigger_depth() || ':'
    || coalesce(pg_partition_root(table_id)::oid, table_id) || ':';
  cached text := current_setting('phasegate.insert_target', true);
  view_id oid;
BEGIN
  IF starts_with(cached, prefix) IS NOT TRUE THEN
    cached := set_config('phasegate.insert_target', concat(prefix, (phasegate.parse_insert(table_id)).target_id::oid), true);
  END IF;
  view_id := nullif(substr(cached, length(prefix) + 1), '');
  IF view_id IS NULL OR view_id = table_id OR view_id = pg_partition_root(table_id) THEN
    RETURN '{}';
  END IF;
  RETURN ARRAY(
    WITH RECURSIVE sources(id, column_number) AS (
      SELECT view_id, 0
      UNION SELECT refobjid, refobjsubid FROM sources
        JOIN pg_rewrite r ON ev_class = id AND ev_type = '1'
        JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid AND refclassid = 'pg_class'::regclass)
    SELECT attname::text FROM sources JOIN pg_attribute ON attrelid = id AND attnum = column_number
    WHERE id = table_id OR id IN (SELECT relid FROM pg_partition_ancestors(table_id)));
END $$;
