-- The caller folds the case of a value whose key ignores it.
CREATE OR REPLACE FUNCTION phasegate.lock_unique_value(value text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  lock_id tid;
BEGIN
  INSERT INTO phasegate.unique_value_locks VALUES (hashtextextended(value, 0)) RETURNING ctid INTO lock_id;
  DELETE FROM phasegate.unique_value_locks WHERE ctid = lock_id;
END $$ SET enable_seqscan = off;

-- Returns the version of a SQL table whose columns the current statement uses, or NULL.
CREATE FUNCTION phasegate.find_writer_version(format text) RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  entry_prefix text := ' ' || format || '=';
  entries text := ' ' || coalesce(current_setting('phasegate.versions', true), '');
BEGIN
  IF strpos(entries, entry_prefix) = 0 THEN
    entries := split_part(split_part(left(current_query(), 65536), '/*phasegate', 2), '*/', 1);
  END IF;
  RETURN nullif(split_part(split_part(entries, entry_prefix, 2), ' ', 1), '');
END $$;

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
