-- Waits for every open transaction that has locked the value.
-- The caller folds the case of a value whose key ignores it.
CREATE OR REPLACE FUNCTION phasegate.lock_unique_value(value text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  lock_id tid;
BEGIN
  INSERT INTO phasegate.unique_value_locks VALUES (hashtextextended(value, 0)) RETURNING ctid INTO lock_id;
  DELETE FROM phasegate.unique_value_locks WHERE ctid = lock_id;
END $$ SET enable_seqscan = off;
