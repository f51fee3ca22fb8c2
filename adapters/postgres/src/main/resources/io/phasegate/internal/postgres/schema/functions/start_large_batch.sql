-- Makes the transaction lock the keys of a format only in key_locks. It waits for the writers that
-- have locked theirs without that table.
CREATE OR REPLACE FUNCTION phasegate.start_large_batch(batch_id bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock(batch_id);
  PERFORM set_config('phasegate.batch_ids', (batch_id || array_remove(
    nullif(current_setting('phasegate.batch_ids', true), '')::bigint[], batch_id))::text, true);
END $$;
