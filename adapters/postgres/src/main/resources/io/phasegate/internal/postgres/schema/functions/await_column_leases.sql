-- The check of phasegate.schema_version, which a restore evaluates before it has created any
-- trigger. A connection trusts its columns for 500 ms, so a restore must not commit earlier. The lock
-- keeps connections from taking a new lease meanwhile.
CREATE OR REPLACE FUNCTION phasegate.await_column_leases() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger
      WHERE tgrelid = to_regclass('phasegate.column_changes') AND tgname = 'phasegate_publish' AND tgenabled <> 'D') THEN
    PERFORM pg_advisory_xact_lock(hashtextextended('phasegate.column_leases', 0));
    PERFORM pg_sleep(0.6);
  END IF;
  RETURN true;
END $$;
