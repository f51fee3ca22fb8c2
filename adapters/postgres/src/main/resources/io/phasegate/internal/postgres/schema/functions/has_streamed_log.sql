-- Returns whether this run of the server has received the last record that it replayed from another server.
-- NULL if it has not been a streaming standby, or refuses the functions of the write-ahead log.
CREATE OR REPLACE FUNCTION phasegate.has_streamed_log() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN pg_last_wal_receive_lsn() >= pg_last_wal_replay_lsn();
EXCEPTION WHEN insufficient_privilege OR feature_not_supported OR object_not_in_prerequisite_state THEN
  RETURN NULL;
END $$;
