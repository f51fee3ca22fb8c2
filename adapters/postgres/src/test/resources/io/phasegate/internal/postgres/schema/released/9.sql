-- The fence of an application's own transactions, which is checked once, before the commit.
-- The setting phasegate.commit_check is 'pending' from the first write, and 'passed' after the check.

-- Takes no lock, so a transaction that passes still needs check_commit.
CREATE FUNCTION phasegate.check_epoch(epoch bigint, cluster_id bigint) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  minimum_epoch bigint := coalesce(pg_sequence_last_value('phasegate.table_fence'), 0);
  unused text;
BEGIN
  -- Unlike PERFORM, an assignment starts no executor.
  unused := phasegate.check_server();
  unused := phasegate.check_serving('TABLE', cluster_id);
  IF minimum_epoch > epoch THEN
    RAISE 'STALE_EPOCH: epoch=% is below minimumEpoch=%', epoch, minimum_epoch
      USING ERRCODE = 'PG001';
  -- The divisor is Generations.EPOCHS_PER_GENERATION.
  ELSIF minimum_epoch / 1000000 < epoch / 1000000 THEN
    RAISE 'minimumEpoch=% is of an older generation than epoch=%; the server may be an old primary',
      minimum_epoch, epoch USING ERRCODE = 'PG009';
  END IF;
END $$;

-- cached_formats has a space before and after each format with a cache binding at the epoch. If it
-- is empty, the changed rows of all formats are recorded. write_versions has FORMAT=VERSION for each
-- format, or is NULL if the transaction started at the epoch.
CREATE FUNCTION phasegate.check_commit(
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

-- Fails unless the transaction has passed the fence, or cannot commit without passing it.
CREATE FUNCTION phasegate.check_transaction(table_name text) RETURNS void LANGUAGE plpgsql AS $$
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
    unused := set_config('phasegate.autocommit_header', split_part(version_comment, '@', 2), true);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION phasegate.check_writer() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  unused text := phasegate.check_transaction(TG_TABLE_NAME);
BEGIN
  IF TG_OP = 'TRUNCATE' THEN
    RAISE 'TRUNCATE of table=% would invalidate no cache entry; use DELETE', TG_TABLE_NAME;
  END IF;
  RETURN NULL;
END $$;

-- In autocommit mode no statement precedes the commit, so the comment has EPOCH:CLUSTER_ID.
CREATE FUNCTION phasegate.check_autocommit() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  header text := coalesce(current_setting('phasegate.autocommit_header', true), '');
  fence_epoch bigint;
BEGIN
  IF header = '' THEN
    RAISE 'the deferred triggers of an enforced table ran before the fence check'
      USING ERRCODE = 'invalid_transaction_termination',
      HINT = 'Commit through the wrapped connection, and name the constraints in SET CONSTRAINTS.';
  ELSIF header = 'edit' THEN
    SELECT last_value INTO fence_epoch FROM phasegate.table_fence;
    PERFORM phasegate.check_commit(
      fence_epoch, 0, '', ARRAY(SELECT format || '=' || write_version FROM phasegate.formats));
  ELSE
    PERFORM phasegate.check_commit(
      split_part(header, ':', 1)::bigint, split_part(header, ':', 2)::bigint, '', NULL);
  END IF;
END $$;

-- Runs during the commit, so it also sees the writes of the application's deferred triggers.
-- ChangedRowNotices reads the notices.
CREATE OR REPLACE FUNCTION phasegate.record_change(format_name text, row_key text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  max_notice_count CONSTANT bigint := 100;
  change_id text := nullif(current_setting('phasegate.change_id', true), '');
  row_count bigint := 0;
BEGIN
  IF current_setting('phasegate.commit_check', true) = 'pending' THEN
    PERFORM phasegate.check_autocommit();
  ELSIF strpos(nullif(current_setting('phasegate.cached_formats', true), ''),
      ' ' || format_name || ' ') = 0 THEN
    RETURN;
  END IF;
  IF change_id IS NULL THEN
    change_id := set_config('phasegate.change_id', nextval('phasegate.revisions')::text, true);
  ELSE
    row_count := current_setting('phasegate.changed_row_count');
  END IF;
  row_count := set_config('phasegate.changed_row_count', (row_count + 1)::text, true);
  IF current_setting('phasegate.commit_check', true) = 'passed' THEN
    IF row_count <= max_notice_count THEN
      RAISE INFO '% % %', change_id, format_name, row_key USING ERRCODE = 'PG100';
    ELSIF row_count = max_notice_count + 1 THEN
      -- Unlike the ID, the label stays when the coordinator splits a large transaction.
      RAISE INFO '%', set_config('phasegate.marker_id',
        coalesce(nullif(current_setting('phasegate.marker_id', true), ''), change_id), true)
        USING ERRCODE = 'PG101';
    END IF;
  END IF;
  INSERT INTO phasegate.changed_rows VALUES (change_id::bigint, row_count, format_name, row_key);
END $$;

-- For a check that must see every commit, also those after the transaction's first statement.
CREATE FUNCTION phasegate.require_read_committed(operation text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('transaction_isolation') <> 'read committed' THEN
    RAISE '% needs transaction_isolation=read committed, not %',
      operation, current_setting('transaction_isolation');
  END IF;
END $$;

-- The settings that a call of the library changes inside an application's transaction.
CREATE FUNCTION phasegate.list_call_settings() RETURNS text[] LANGUAGE sql IMMUTABLE AS $$
  SELECT ARRAY['extra_float_digits', 'IntervalStyle', 'bytea_output', 'plan_cache_mode',
    'phasegate.epoch', 'phasegate.revision', 'phasegate.rows_locked']
$$;

CREATE FUNCTION phasegate.start_library_call() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('phasegate.saved_settings',
    array_agg(coalesce(current_setting(name, true), '') ORDER BY ordinality)::text, true)
  FROM unnest(phasegate.list_call_settings()) WITH ORDINALITY settings(name);
  PERFORM set_config('phasegate.commit_check', 'pending', true);
END $$;

CREATE FUNCTION phasegate.finish_library_call() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config(name, value, true)
  FROM unnest(phasegate.list_call_settings(), current_setting('phasegate.saved_settings')::text[])
    settings(name, value);
END $$;

CREATE OR REPLACE FUNCTION phasegate.assign_revision() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  state record;
  column_name text;
  inserted_version text := TG_ARGV[0] || '=' || NEW.phasegate_version;
BEGIN
  SELECT write_version, converted_columns INTO state FROM phasegate.formats
  WHERE format = TG_ARGV[0];
  IF NEW.phasegate_version <> state.write_version
      AND NEW.phasegate_version IS DISTINCT FROM OLD.phasegate_version THEN
    RAISE 'WRONG_VERSION: a new row of table=% needs phasegate_version=%, not %',
      TG_TABLE_NAME, state.write_version, NEW.phasegate_version;
  END IF;
  -- No count sees an uncommitted row, so check_commit must find its version unchanged.
  IF NEW.phasegate_version IS DISTINCT FROM OLD.phasegate_version THEN
    PERFORM set_config('phasegate.inserted_versions', (inserted_version || array_remove(
      nullif(current_setting('phasegate.inserted_versions', true), '')::text[], inserted_version))::text, true)
    WHERE state.write_version IS NOT NULL;
  END IF;
  FOREACH column_name IN ARRAY state.converted_columns LOOP
    IF to_jsonb(NEW) -> column_name IS DISTINCT FROM to_jsonb(OLD) -> column_name THEN
      RAISE 'only the library can write column=% of table=% until the change of format=% ends',
        column_name, TG_TABLE_NAME, TG_ARGV[0];
    END IF;
  END LOOP;
  NEW.phasegate_revision := nextval('phasegate.revisions');
  RETURN NEW;
END $$;

-- As a SQL function in a WHEN condition, its body would be parsed again for each statement.
CREATE OR REPLACE FUNCTION phasegate.is_replication_worker() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_stat_subscription WHERE pid = pg_backend_pid());
END $$;

-- Tables that an application declares as a SqlTable

CREATE FUNCTION phasegate.find_sql_table(format_name text) RETURNS regclass LANGUAGE sql STABLE AS $$
  SELECT to_regclass(format('%I.%I',
    coalesce(nullif(split_part(format_name, '.', -2), ''), 'public'), split_part(format_name, '.', -1)))
$$;

CREATE FUNCTION phasegate.list_key_columns(table_id regclass) RETURNS SETOF pg_attribute
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY SELECT a.* FROM pg_constraint c, unnest(conkey) WITH ORDINALITY keys(number), pg_attribute a
  WHERE conrelid = table_id AND contype = 'p' AND attrelid = table_id AND attnum = number
  ORDER BY ordinality;
END $$;

-- Creates or repairs the triggers of a table. They fire in every session_replication_role.
CREATE FUNCTION phasegate.enforce_sql_table(format_name text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  table_id regclass := phasegate.find_sql_table(format_name);
  mapping jsonb := jsonb_build_object(
    'keyColumns', ARRAY(SELECT attname FROM phasegate.list_key_columns(table_id)));
  recorder text := 'phasegate.record_'
    || left(encode(sha256(convert_to(format_name, 'UTF8')), 'hex'), 32) || '()';
  is_application_write text := '(current_setting(''phasegate.converting'', true) IS DISTINCT FROM ''on''
      OR pg_trigger_depth() > 0)
    AND (current_setting(''session_replication_role'') <> ''replica''
      OR NOT phasegate.is_replication_worker())';
  partition_id regclass;
BEGIN
  -- A later partition inherits only row triggers, so the recorder also checks the writer.
  EXECUTE format(
    'CREATE OR REPLACE FUNCTION %s RETURNS trigger LANGUAGE plpgsql AS %L',
    recorder,
    format(
      'DECLARE
        old_key text COLLATE "C" := %2$s;
        new_key text COLLATE "C" := %3$s;
        unused text := phasegate.check_transaction(TG_TABLE_NAME);
      BEGIN
        unused := phasegate.record_change(%1$L, coalesce(new_key, old_key));
        IF old_key <> new_key THEN
          unused := phasegate.record_change(%1$L, old_key);
        END IF;
        RETURN NULL;
      END',
      format_name,
      coalesce(phasegate.format_key_expression(mapping, 'OLD'), quote_literal('none')),
      coalesce(phasegate.format_key_expression(mapping, 'NEW'), quote_literal('none'))));
  FOR partition_id IN SELECT table_id UNION ALL
    SELECT relid FROM pg_partition_tree(table_id) WHERE level > 0
  LOOP
    EXECUTE format('CREATE OR REPLACE TRIGGER phasegate_fence
      BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s
      FOR EACH STATEMENT WHEN (%s) EXECUTE FUNCTION phasegate.check_writer()',
      partition_id, is_application_write);
    EXECUTE format('ALTER TABLE ONLY %s ENABLE ALWAYS TRIGGER phasegate_fence', partition_id);
  END LOOP;
  EXECUTE format('DROP TRIGGER IF EXISTS phasegate_write ON %s', table_id);
  EXECUTE format('CREATE CONSTRAINT TRIGGER phasegate_write AFTER INSERT OR UPDATE OR DELETE ON %s
    INITIALLY DEFERRED FOR EACH ROW WHEN (%s) EXECUTE FUNCTION %s',
    table_id, is_application_write, recorder);
  EXECUTE format('ALTER TABLE %s ENABLE ALWAYS TRIGGER phasegate_write', table_id);
END $$;

-- Writers without a session, which are fenced by their versions instead of an epoch

-- TABLE=VERSION for each version of a SQL table that the fence admits.
ALTER TABLE phasegate.control ADD admitted_versions text[] NOT NULL DEFAULT '{}';

CREATE FUNCTION phasegate.check_table_versions() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  versions text[] := string_to_array(current_setting('phasegate.versions'), ' ');
  admitted text[] := (SELECT admitted_versions FROM phasegate.control WHERE store = 'TABLE');
BEGIN
  IF NOT versions <@ admitted THEN
    RAISE 'NOT_ADMITTED: versions=% are not all in admittedVersions=%', versions, admitted
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;
END $$;

-- Lets the transaction write enforced tables, and returns the argument of is_invalidated.
CREATE FUNCTION phasegate.start_edit(versions text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  PERFORM phasegate.require_read_committed('start_edit');
  PERFORM set_config('phasegate.versions', versions, true),
    set_config('phasegate.commit_check', 'pending', true),
    set_config('phasegate.autocommit_header', 'edit', true);
  PERFORM phasegate.check_table_versions();
  RETURN set_config('phasegate.marker_id', nextval('phasegate.revisions')::text, true);
END $$;

-- After the commit: returns whether the coordinator has invalidated every row of the edit.
CREATE FUNCTION phasegate.is_invalidated(edit_id text) RETURNS boolean LANGUAGE sql AS $$
  SELECT NOT EXISTS (SELECT FROM phasegate.changed_rows WHERE marker_id = edit_id)
$$;
