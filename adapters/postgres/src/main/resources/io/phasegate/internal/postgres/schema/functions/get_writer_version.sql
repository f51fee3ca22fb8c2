-- Returns the version of a SQL table whose columns the current statement uses.
CREATE OR REPLACE FUNCTION phasegate.get_writer_version(format text) RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  writer_version integer := phasegate.find_writer_version(format);
BEGIN
  IF writer_version IS NULL THEN
    RAISE 'MISSING_VERSION: table=% is being changed, and the statement names no version of it', format
      USING ERRCODE = 'PG010', HINT = 'Declare the table as a SqlTable, or set phasegate.versions.';
  END IF;
  RETURN writer_version;
END $$;
