-- Runs at the commit. In a table without a key, a new row may be an edit of one that was deleted.
CREATE OR REPLACE FUNCTION phasegate.remove_deleted_row() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  row_id tid := NEW.ctid;
BEGIN
  DELETE FROM phasegate.deleted_rows WHERE ctid = row_id;
  IF FOUND AND NEW.keyless_table_id IS NOT NULL AND NEW.column_values <> '{}' THEN
    IF current_setting('phasegate.has_new_rows_'
        || coalesce(pg_partition_root(NEW.keyless_table_id)::oid, NEW.keyless_table_id), true) = 'on' THEN
      PERFORM phasegate.refuse_keyless_replacement(NEW.keyless_table_id);
    END IF;
  END IF;
  RETURN NULL;
END $$;
