-- A standby that the coordinator has not found cannot replace a known one, which may have been promoted.
-- All standbys without an application_name have one default, so only their known connections count.
CREATE OR REPLACE FUNCTION phasegate.has_reached_standbys(store_name text, min_lsn pg_lsn) RETURNS boolean
LANGUAGE sql AS $$
  SELECT NOT EXISTS (
    SELECT standby_name FROM phasegate.known_standbys WHERE store = store_name
    EXCEPT ALL SELECT standby_name FROM phasegate.list_standbys() JOIN pg_stat_replication ON pid = sender_id
    WHERE received_lsn >= min_lsn AND (application_name NOT IN ('walreceiver', current_setting('cluster_name'))
      OR (SELECT standby_positions ->> pid::text IS NOT NULL FROM phasegate.primary_leases WHERE store = store_name)))
$$;
