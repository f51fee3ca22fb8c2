-- Fails unless the store passes check_identity, and is known to hold all of its writes.
CREATE OR REPLACE FUNCTION phasegate.check_serving(store_name text, caller_cluster_id bigint, epoch bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  state record;
  unused text;
BEGIN
  SELECT cluster_id, heartbeat_count, run_id, suspension INTO STRICT state
  FROM phasegate.heartbeats WHERE store = store_name;
  -- A suspended store receives its generation later, and the caller must release its epoch for that.
  unused := phasegate.check_identity(store_name, state.cluster_id, caller_cluster_id,
    CASE state.suspension WHEN 'NONE' THEN epoch ELSE 0 END);
  IF state.suspension <> 'NONE' THEN
    RAISE 'the database was restored, copied or promoted, and waits for the coordinator to resume it'
      USING ERRCODE = CASE WHEN phasegate.get_minimum_epoch(store_name) / 1000000 < epoch / 1000000
        THEN 'PG023' ELSE 'PG006' END;
  ELSIF state.heartbeat_count > 0 AND state.run_id <> phasegate.get_run_id() THEN
    RAISE 'the server has started, and waits for the coordinator to check that it lost no write'
      USING ERRCODE = 'PG007';
  END IF;
END $$;
