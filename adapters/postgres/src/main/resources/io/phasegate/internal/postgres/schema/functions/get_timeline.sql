-- On a managed server that refuses the functions of the write-ahead log, returns one '+' for each
-- promotion of a streaming standby that the heartbeats of the store have found.
CREATE OR REPLACE FUNCTION phasegate.get_timeline(store_name text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  -- The name of any position starts with the current timeline.
  RETURN left(pg_walfile_name('0/1'), 8);
EXCEPTION WHEN insufficient_privilege OR feature_not_supported OR object_not_in_prerequisite_state THEN
  RETURN (SELECT substring(timeline FROM '^[+]*')
      || CASE WHEN run_id <> phasegate.get_run_id() AND phasegate.has_streamed_log() IS NOT NULL THEN '+' ELSE '' END
    FROM phasegate.heartbeats WHERE store = store_name);
END $$;
