ALTER TABLE phasegate.heartbeats
  -- The result of describe_known_standbys. Unlike known_standbys, it reaches the standbys and survives a crash.
  ADD standbys jsonb NOT NULL DEFAULT '[]',
  -- The next two columns are fields of Heartbeat.Succession.
  ADD former_server_may_serve boolean NOT NULL DEFAULT false,
  ADD inherited_heartbeat_count bigint NOT NULL DEFAULT 0,
  -- The argument of resolve_unsequenced_messages, until the store is resumed.
  ADD unsequenced_message_action text;
UPDATE phasegate.heartbeats SET former_server_may_serve = former_server_may_run;

-- The standby's latest connection, as in pg_stat_replication.
ALTER TABLE phasegate.known_standbys
  ADD application_name text,
  ADD backend_start timestamptz,
  -- The standby's clock is at most this far ahead.
  ADD max_clock_offset interval;
