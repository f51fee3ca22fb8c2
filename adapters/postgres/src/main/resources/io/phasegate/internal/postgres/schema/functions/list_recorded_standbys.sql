-- The entries of heartbeats.standbys. A standby that has left has the count of the first heartbeat without it.
CREATE OR REPLACE FUNCTION phasegate.list_recorded_standbys(standbys jsonb)
RETURNS TABLE (standby_name text, standby_number bigint, application_name text, backend_start timestamptz,
  max_clock_offset interval, departure_count bigint) LANGUAGE sql AS $$
  SELECT * FROM jsonb_to_recordset(standbys) entry(standby_name text, standby_number bigint, application_name text,
    backend_start timestamptz, max_clock_offset interval, departure_count bigint)
$$;
