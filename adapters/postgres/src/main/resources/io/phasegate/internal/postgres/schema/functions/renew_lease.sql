-- For the coordinator. The lease depends on each standby that a heartbeat may list. A standby's former
-- connection can outlast its next, so only those count that have advanced since the last poll.
CREATE OR REPLACE FUNCTION phasegate.renew_lease(store_name text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  earlier record;
  current_positions jsonb;
BEGIN
  INSERT INTO phasegate.primary_leases VALUES (store_name, now()) ON CONFLICT DO NOTHING;
  IF FOUND THEN
    -- A crash has emptied the unlogged tables. A promoted server or a copy has other standbys.
    INSERT INTO phasegate.known_standbys
    SELECT store, standby_name, standby_number, CASE WHEN departure_count IS NULL THEN now() ELSE '-infinity' END,
      application_name, backend_start, max_clock_offset
    FROM phasegate.heartbeats, phasegate.list_recorded_standbys(standbys)
    WHERE store = store_name AND database_id = phasegate.get_database_id() AND timeline = phasegate.get_timeline(store)
    ON CONFLICT DO NOTHING;
  END IF;
  SELECT renewal_time, standby_positions INTO earlier FROM phasegate.primary_leases WHERE store = store_name FOR UPDATE;
  WITH standbys AS (SELECT * FROM phasegate.list_standbys()),
  recorded AS (
    INSERT INTO phasegate.known_standbys AS known
    -- The standby has sent its reply_time after the last poll.
    SELECT store_name, standby_name, row_number() OVER (PARTITION BY standby_name ORDER BY backend_start), now(),
      application_name, backend_start, greatest(reply_time - earlier.renewal_time, '0')
    FROM standbys JOIN pg_stat_replication ON pid = sender_id
    WHERE received_lsn > (earlier.standby_positions ->> sender_id::text)::pg_lsn
    ON CONFLICT (store, standby_name, standby_number) DO UPDATE SET standby_time = now(),
      application_name = excluded.application_name, backend_start = excluded.backend_start,
      max_clock_offset = least(excluded.max_clock_offset,
        CASE WHEN known.backend_start = excluded.backend_start THEN known.max_clock_offset END))
  SELECT jsonb_object_agg(sender_id, received_lsn) INTO current_positions FROM standbys;
  -- A heartbeat that waits for one standby holds the row lock, and can have reached another.
  DELETE FROM phasegate.known_standbys known WHERE store = store_name AND standby_time < now() - interval '10 seconds'
    AND EXISTS (SELECT FROM phasegate.heartbeats WHERE store = store_name
      AND (known.standby_name, known.standby_number) NOT IN (
        SELECT standby_name, standby_number FROM phasegate.list_recorded_standbys(standbys))
      FOR SHARE SKIP LOCKED);
  UPDATE phasegate.primary_leases SET renewal_time = now(), probe_lsn = NULL, standby_positions = current_positions,
    standby_count = (SELECT count(*) FROM phasegate.known_standbys WHERE store = store_name)
  WHERE store = store_name;
END $$;
