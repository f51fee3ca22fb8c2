-- cached_formats has a space before and after each format with a cache binding at the epoch. If it
-- is empty, the changed rows of all formats are recorded. write_versions has FORMAT=VERSION for each
-- format, or is NULL if the transaction started at the epoch.
CREATE OR REPLACE FUNCTION phasegate.check_commit(
  epoch bigint, cluster_id bigint, cached_formats text, write_versions text[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  unused text;
BEGIN
  IF pg_current_xact_id_if_assigned() IS NULL THEN
    RETURN;
  ELSIF NOT pg_try_advisory_xact_lock_shared(
      'phasegate.table_fence'::regclass::oid::integer, (epoch & 2147483647)::integer) THEN
    RAISE 'STALE_EPOCH: the fence is rising above epoch=%', epoch USING ERRCODE = 'PG001';
  END IF;
  unused := phasegate.check_epoch(epoch, cluster_id);
  IF current_setting('phasegate.autocommit_header', true) = 'edit' THEN
    -- Under the epoch's lock: a fence that this check does not see waits for the commit.
    PERFORM phasegate.check_table_versions();
  END IF;
  IF NOT nullif(current_setting('phasegate.inserted_versions', true), '')::text[] <@ write_versions THEN
    RAISE 'WRONG_VERSION: the transaction inserted rows with versions=%, but writeVersions=%',
      current_setting('phasegate.inserted_versions'), write_versions
      USING ERRCODE = 'serialization_failure';
  END IF;
  unused := set_config('phasegate.commit_check', 'passed', true);
  unused := set_config('phasegate.cached_formats', cached_formats, true);
END $$;
