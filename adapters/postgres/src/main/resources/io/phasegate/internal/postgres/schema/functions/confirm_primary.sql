-- Refuses a transaction under an expired lease. If the role cannot see the standbys, the commit
-- instead waits for a synchronous one even if it only reads, and so never ends on a former primary.
CREATE OR REPLACE FUNCTION phasegate.confirm_primary(store_name text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  required_count bigint;
  is_valid boolean;
BEGIN
  SELECT standby_count, phasegate.get_remaining_lease(renewal_time) > '0' INTO required_count, is_valid
  FROM phasegate.primary_leases WHERE store = store_name;
  IF NOT FOUND THEN
    -- The crash of one backend empties the unlogged tables, but keeps the run ID.
    IF (SELECT heartbeat_count > 0 FROM phasegate.heartbeats WHERE store = store_name) THEN
      RAISE 'the server has crashed, and waits for the coordinator to confirm that it is the primary'
        USING ERRCODE = 'PG007';
    END IF;
    RETURN;
  ELSIF is_valid OR required_count = 0 AND current_setting('synchronous_standby_names') = '' THEN
    RETURN;
  ELSIF required_count > 0 THEN
    RAISE 'neither the coordinator nor all of standbyCount=% confirm that the server is the primary',
      required_count USING ERRCODE = 'PG022';
  ELSIF current_setting('transaction_read_only')::boolean THEN
    RAISE 'neither the coordinator nor a standby confirms that the server is the primary'
      USING ERRCODE = 'PG004';
  END IF;
  PERFORM pg_logical_emit_message(true, 'phasegate', '');
END $$;
