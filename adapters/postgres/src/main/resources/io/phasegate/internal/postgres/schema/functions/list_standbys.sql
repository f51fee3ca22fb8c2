-- The connections of the physical standbys. Empty without pg_monitor. The name outlasts a reconnection.
CREATE OR REPLACE FUNCTION phasegate.list_standbys(OUT sender_id integer, OUT standby_name text, OUT received_lsn pg_lsn)
RETURNS SETOF record LANGUAGE sql AS $$
  SELECT pid, concat(application_name, '@', client_addr), write_lsn FROM pg_stat_replication
  WHERE state = 'streaming' AND replay_lsn IS NOT NULL
    AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE active_pid = pid AND slot_type = 'logical')
$$;
