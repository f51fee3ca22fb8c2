-- For a promoted server: returns whether the stored heartbeat lists it as a standby of the former primary.
-- PostgreSQL gives a standby no identity, so a server that matches an entry in all that it knows counts.
CREATE OR REPLACE FUNCTION phasegate.was_known_standby(store_name text, lacks_many_heartbeats boolean) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  -- A failover tool may have cleared it.
  conninfo text := (SELECT nullif(setting, '') FROM pg_settings WHERE name = 'primary_conninfo');
  name_match text[] := regexp_match(conninfo, '(?:^|[\s?&])application_name\s*=\s*(?:''([^'']+)''|([^\s&'']+))');
  own_name text := coalesce(name_match[1], name_match[2]);
  has_streamed boolean := phasegate.has_streamed_log() IS TRUE;
BEGIN
  -- Only its configuration and its age tell a restarted standby from a restored backup.
  IF NOT has_streamed AND (conninfo IS NULL OR lacks_many_heartbeats) THEN
    RETURN false;
  END IF;
  RETURN EXISTS (
    SELECT FROM phasegate.heartbeats, phasegate.list_recorded_standbys(standbys)
    WHERE store = store_name AND departure_count IS NULL
      AND CASE WHEN own_name IS NOT NULL THEN application_name = own_name
        ELSE (conninfo IS NULL OR application_name IN ('walreceiver', current_setting('cluster_name')))
          -- A cascaded standby has usually started after the direct one connected.
          AND (NOT has_streamed OR backend_start + max_clock_offset > pg_postmaster_start_time())
      END);
END $$;
