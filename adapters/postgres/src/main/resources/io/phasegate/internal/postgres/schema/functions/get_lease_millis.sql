-- Returns for how many milliseconds an application's own SQL may use the server without asking again.
CREATE OR REPLACE FUNCTION phasegate.get_lease_millis() RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  start_time timestamptz;
BEGIN
  -- A standby cannot read an unlogged table.
  IF NOT pg_is_in_recovery() THEN
    SELECT CASE WHEN standby_count > 0 THEN renewal_time END INTO start_time FROM phasegate.primary_leases
    WHERE store = 'TABLE';
    -- After a crash, the server no longer knows whether it had a standby.
    IF NOT FOUND AND (SELECT heartbeat_count > 0 FROM phasegate.heartbeats WHERE store = 'TABLE') THEN
      RETURN 0;
    END IF;
  END IF;
  RETURN floor(1000 * extract(epoch FROM phasegate.get_remaining_lease(coalesce(start_time, now()))));
END $$;
