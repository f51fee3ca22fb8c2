-- A restore with --clean drops that policy before it locks the schema's other tables. A transaction that
-- takes this lock first therefore waits for the restore, or the restore for it, but never both.
CREATE OR REPLACE FUNCTION phasegate.wait_for_restore() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  LOCK TABLE phasegate.schema_version IN ACCESS SHARE MODE;
END $$;
