CREATE OR REPLACE FUNCTION phasegate.store_deleted_row(table_id oid, visible_values text, stored_values text[])
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  INSERT INTO phasegate.deleted_rows
  VALUES (pg_current_xact_id(), sha256(oidsend(table_id) || textsend(visible_values)), stored_values)
  ON CONFLICT (transaction_id, row_hash) DO UPDATE SET column_values = stored_values;
  PERFORM set_config('phasegate.has_deleted_rows', 'on', true);
END $$;
