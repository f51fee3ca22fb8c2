-- Runs in each transaction: a reload changes the settings of open connections, and a pooler can
-- move a connection to another server.
CREATE OR REPLACE FUNCTION phasegate.check_server() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  commit_mode text := current_setting('synchronous_commit');
BEGIN
  IF pg_is_in_recovery() THEN
    RAISE 'the server is a standby, whose reads can be stale' USING ERRCODE = 'PG004';
  ELSIF current_setting('fsync') = 'off' THEN
    RAISE 'fsync=off can lose acknowledged writes';
  ELSIF commit_mode = 'off'
      OR commit_mode = 'local' AND current_setting('synchronous_standby_names') <> '' THEN
    RAISE 'synchronous_commit=% can lose acknowledged writes', commit_mode;
  ELSIF commit_mode = 'remote_write' THEN
    PERFORM set_config('synchronous_commit', 'on', true);
  END IF;
  -- Only a warning reports a commit that no synchronous standby has confirmed.
  IF current_setting('client_min_messages') = 'error' THEN
    PERFORM set_config('client_min_messages', 'warning', true);
  END IF;
  -- NULL before PostgreSQL 17.
  IF current_setting('transaction_timeout', true) <> '0' THEN
    PERFORM set_config('transaction_timeout', '0', true);
  END IF;
END $$;
