-- Returns the next value of heartbeats.standbys. A partition need not cut off the standby and the coordinator
-- at the same moment, so a standby departs only after 10 seconds. Its entry stays until the coordinator has
-- logged the departure, because the standby's own copy still says that the lease depends on it.
CREATE OR REPLACE FUNCTION phasegate.describe_known_standbys(store_name text, earlier_standbys jsonb, next_count bigint,
  logged_departure_count bigint) RETURNS jsonb LANGUAGE sql AS $$
  SELECT coalesce(jsonb_agg(entry), '[]') FROM (
    SELECT standby_name, standby_number, known.application_name, known.backend_start, known.max_clock_offset,
      CASE WHEN known.store IS NULL THEN coalesce(earlier.departure_count, next_count) END AS departure_count
    FROM (SELECT * FROM phasegate.known_standbys
        WHERE store = store_name AND backend_start IS NOT NULL AND standby_time >= now() - interval '10 seconds') known
      FULL JOIN phasegate.list_recorded_standbys(earlier_standbys) earlier USING (standby_name, standby_number)) entry
  WHERE departure_count IS NULL OR departure_count > logged_departure_count
$$;
