-- batch_ids has the argument of start_large_batch for the format of each key.
CREATE OR REPLACE FUNCTION phasegate.lock_keys(key_ids bigint[], batch_ids bigint[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  own_batch_ids bigint[] := nullif(current_setting('phasegate.batch_ids', true), '');
  unused text;
BEGIN
  FOR key_index IN 1 .. cardinality(key_ids) LOOP
    IF batch_ids[key_index] = ANY(own_batch_ids) THEN
      unused := phasegate.insert_key_lock(key_ids[key_index]);
    ELSE
      unused := pg_advisory_xact_lock(key_ids[key_index]);
      IF NOT pg_try_advisory_xact_lock_shared(batch_ids[key_index]) THEN
        unused := phasegate.insert_key_lock(key_ids[key_index]);
      END IF;
    END IF;
  END LOOP;
END $$;
