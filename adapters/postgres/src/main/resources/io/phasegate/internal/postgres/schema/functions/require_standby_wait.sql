-- Makes the commit wait for the synchronous standbys, also if the transaction changes nothing.
-- Pipeline.STANDBY_WAIT does the same for the library.
CREATE OR REPLACE FUNCTION phasegate.require_standby_wait() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('synchronous_standby_names') <> '' THEN
    PERFORM pg_logical_emit_message(true, 'phasegate', '');
  END IF;
END $$;
