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
  IF coalesce(strpos(entries, entry_prefix), 0) = 0 THEN
    entries := concat(' ', current_setting('phasegate.edit_versions', true),
      ' ', current_setting('phasegate.version_comment', true));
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

-- Remembers the comment for the deferred triggers of a statement in autocommit mode, which run
-- without a current query.
CREATE OR REPLACE FUNCTION phasegate.check_transaction(table_name text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  epoch bigint := nullif(current_setting('phasegate.epoch', true), '');
  version_comment text;
  unused text;
BEGIN
  IF current_setting('phasegate.commit_check', true) <> '' THEN
    NULL;
  ELSIF epoch IS NOT NULL THEN
    PERFORM phasegate.lock_epoch('phasegate.table_fence', epoch, epoch);
  ELSE
    version_comment := split_part(current_query(), '*/', 1);
    -- The JDBC driver turns {call f()} into one of the two longer forms.
    IF (starts_with(version_comment, '/*phasegate ')
        OR version_comment ~ '^(select [*] from|call) +/[*]phasegate ') IS NOT TRUE THEN
      RAISE 'STALE_EPOCH: table=% is enforced, and the transaction has no phasegate.epoch',
        table_name USING ERRCODE = 'PG001',
        HINT = 'Write through the DataSource of a Phasegate session, or with phasegate sql.';
    END IF;
    unused := set_config('phasegate.commit_check', 'pending', true);
    unused := set_config('phasegate.version_comment', version_comment, true);
    unused := set_config('phasegate.autocommit_header', split_part(version_comment, '@', 2), true);
  END IF;
END $$;

-- Remembers the versions of start_edit, because a function can set and clear phasegate.versions.
CREATE OR REPLACE FUNCTION phasegate.check_table_versions() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  versions text[] := array_remove(string_to_array(set_config('phasegate.edit_versions',
    concat_ws(' ', current_setting('phasegate.versions'), current_setting('phasegate.edit_versions', true)),
    true), ' '), '');
  admitted text[] := (SELECT admitted_versions FROM phasegate.control WHERE store = 'TABLE');
BEGIN
  IF NOT versions <@ admitted THEN
    RAISE 'NOT_ADMITTED: versions=% are not all in admittedVersions=%',
      ARRAY(SELECT DISTINCT unnest(versions) ORDER BY 1), admitted
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;
END $$;
