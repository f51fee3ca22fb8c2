-- Returns what this transaction has stored for a deleted row, or NULL. Values are returned only once.
CREATE OR REPLACE FUNCTION phasegate.take_deleted_row(table_id oid, visible_values text) RETURNS text[]
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  row_id tid;
  stored_values text[];
  has_duplicates boolean;
BEGIN
  IF visible_values IS NOT NULL THEN
    INSERT INTO phasegate.deleted_rows
    VALUES (pg_current_xact_id(), sha256(oidsend(table_id) || textsend(visible_values)))
    ON CONFLICT (transaction_id, row_hash) DO UPDATE SET row_hash = excluded.row_hash
    RETURNING ctid, column_values, is_ambiguous INTO row_id, stored_values, has_duplicates;
    IF has_duplicates THEN
      PERFORM phasegate.refuse_keyless_replacement(table_id);
    ELSIF stored_values IS DISTINCT FROM '{}' THEN
      DELETE FROM phasegate.deleted_rows WHERE ctid = row_id;
    END IF;
  END IF;
  RETURN stored_values;
END $$;
