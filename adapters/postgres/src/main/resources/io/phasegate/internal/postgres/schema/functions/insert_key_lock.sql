CREATE OR REPLACE FUNCTION phasegate.insert_key_lock(key_id bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  lock_id tid;
BEGIN
  INSERT INTO phasegate.key_locks VALUES (key_id) RETURNING ctid INTO lock_id;
  DELETE FROM phasegate.key_locks WHERE ctid = lock_id;
END $$ SET enable_seqscan = off;
