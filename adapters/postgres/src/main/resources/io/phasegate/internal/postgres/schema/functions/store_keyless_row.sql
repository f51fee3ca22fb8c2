-- Like store_deleted_row, for a table without a key. stored_values is empty for a row whose hidden
-- values follow from the others. It is stored too, so that its INSERT does not count as a new row.
CREATE OR REPLACE FUNCTION phasegate.store_keyless_row(table_id oid, visible_values text, stored_values text[])
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  INSERT INTO phasegate.deleted_rows AS stored
  VALUES (pg_current_xact_id(), sha256(oidsend(table_id) || textsend(visible_values)), stored_values, table_id)
  ON CONFLICT (transaction_id, row_hash) DO UPDATE
    SET column_values = stored.column_values || stored_values, is_ambiguous = true
    WHERE NOT stored.is_ambiguous AND stored.column_values || stored_values <> '{}';
  PERFORM set_config('phasegate.has_deleted_rows', 'on', true);
END $$;
