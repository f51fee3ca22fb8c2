-- The server refuses DDL on a table whose deferred triggers are pending. So a transaction with DDL
-- records its changed rows at once. Its phasegate.commit_check is 'early' until the fence check.

-- Stays empty. Its deferred trigger refuses a commit without the fence check.
CREATE UNLOGGED TABLE phasegate.commit_guards (transaction_id xid8);

CREATE FUNCTION phasegate.check_guarded_commit() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('phasegate.commit_check') <> 'passed'
      AND current_setting('phasegate.change_id', true) <> '' THEN
    PERFORM phasegate.check_autocommit();
  END IF;
  RETURN NULL;
END $$;

CREATE CONSTRAINT TRIGGER phasegate_guard AFTER INSERT ON phasegate.commit_guards
  INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION phasegate.check_guarded_commit();
ALTER TABLE phasegate.commit_guards ENABLE ALWAYS TRIGGER phasegate_guard;

-- Returns the marker_id of the rows that are recorded without a notice, or NULL if none will be.
CREATE FUNCTION phasegate.start_early_recording() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  constraint_names text;
  label text;
BEGIN
  IF current_setting('transaction_read_only')::boolean
      AND current_setting('phasegate.commit_check', true) IS DISTINCT FROM 'early' THEN
    RETURN NULL;
  END IF;
  SELECT string_agg(DISTINCT format('%s.%I', connamespace::regnamespace, conname), ', ')
  INTO constraint_names FROM pg_constraint
  WHERE contype = 't' AND conname IN ('phasegate_write', 'phasegate_delete')
    AND has_schema_privilege(connamespace, 'USAGE');
  IF constraint_names IS NULL THEN
    RETURN CASE current_setting('phasegate.commit_check', true) WHEN 'early' THEN current_setting('phasegate.marker_id') END;
  END IF;
  IF current_setting('phasegate.commit_check', true) IS DISTINCT FROM 'early' THEN
    INSERT INTO phasegate.commit_guards VALUES (pg_current_xact_id());
    DELETE FROM phasegate.commit_guards WHERE transaction_id = pg_current_xact_id();
    PERFORM set_config('phasegate.commit_check', 'early', true);
  END IF;
  label := set_config('phasegate.marker_id', coalesce(
    nullif(current_setting('phasegate.marker_id', true), ''), nextval('phasegate.revisions')::text), true);
  -- SET CONSTRAINTS ALL DEFERRED can have undone an earlier call.
  EXECUTE format('SET CONSTRAINTS %s IMMEDIATE', constraint_names);
  RETURN label;
END $$;

CREATE OR REPLACE FUNCTION phasegate.start_library_call() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('phasegate.saved_settings',
    array_agg(coalesce(current_setting(name, true), '') ORDER BY ordinality)::text, true)
  FROM unnest(phasegate.list_call_settings()) WITH ORDINALITY settings(name);
  IF current_setting('phasegate.commit_check', true) IS DISTINCT FROM 'early' THEN
    PERFORM set_config('phasegate.commit_check', 'pending', true);
  END IF;
END $$;

-- A later call of the transaction keeps the ID, and its versions precede the earlier ones.
CREATE OR REPLACE FUNCTION phasegate.start_edit(versions text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  PERFORM phasegate.require_read_committed('start_edit');
  IF current_setting('phasegate.autocommit_header', true) = 'edit' THEN
    versions := trim(versions || ' ' || current_setting('phasegate.versions'));
  END IF;
  PERFORM set_config('phasegate.versions', versions, true),
    set_config('phasegate.autocommit_header', 'edit', true);
  IF current_setting('phasegate.commit_check', true) IS DISTINCT FROM 'early' THEN
    PERFORM set_config('phasegate.commit_check', 'pending', true);
  END IF;
  PERFORM phasegate.check_table_versions();
  RETURN set_config('phasegate.marker_id', coalesce(
    nullif(current_setting('phasegate.marker_id', true), ''), nextval('phasegate.revisions')::text), true);
END $$;

-- Key locks last until the commit, and a full lock table fails every client of the server. So after
-- each 64 locks, a transaction checks that the table is within its guaranteed size.
CREATE FUNCTION phasegate.count_key_locks(added_count integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  previous_count integer := coalesce(nullif(current_setting('phasegate.key_lock_count', true), ''), '0');
  max_lock_count bigint;
BEGIN
  IF (previous_count + added_count - 1) / 64 > (previous_count - 1) / 64 THEN
    max_lock_count := current_setting('max_locks_per_transaction')::bigint
      * current_setting('max_connections')::bigint;
    IF (SELECT count(*) FROM pg_locks WHERE NOT fastpath AND mode <> 'SIReadLock') >= max_lock_count THEN
      RAISE 'the transaction has keyLockCount=%, and the server has reached maxLockCount=%; commit more often, use larger batches, or raise max_locks_per_transaction',
        previous_count, max_lock_count USING ERRCODE = 'program_limit_exceeded';
    END IF;
  END IF;
  PERFORM set_config('phasegate.key_lock_count', (previous_count + added_count)::text, true);
END $$;

-- Stays empty. An application's deferred constraint can wait for another transaction, so its messages
-- move to the outbox, and lock the counter, in a later deferred trigger. Their sequences start at 1.
CREATE UNLOGGED TABLE phasegate.staged_messages (LIKE phasegate.outbox INCLUDING DEFAULTS);

CREATE FUNCTION phasegate.store_staged_message() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  staged_id tid := NEW.ctid;
  previous_sequence bigint := nullif(current_setting('phasegate.previous_outbox_sequence', true), '');
BEGIN
  IF previous_sequence IS NULL THEN
    previous_sequence := set_config('phasegate.previous_outbox_sequence', phasegate.allocate_outbox_sequences(
      current_setting('phasegate.staged_message_count')::integer)::text, true);
    -- Outbox.findFirstSequence reads the notice.
    RAISE INFO '%', previous_sequence + 1 USING ERRCODE = 'PG102';
  END IF;
  NEW.sequence := previous_sequence + NEW.sequence;
  INSERT INTO phasegate.outbox SELECT NEW.*;
  DELETE FROM phasegate.staged_messages WHERE ctid = staged_id;
  RETURN NULL;
END $$ SET enable_seqscan = off;

CREATE CONSTRAINT TRIGGER phasegate_store AFTER INSERT ON phasegate.staged_messages
  INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION phasegate.store_staged_message();
ALTER TABLE phasegate.staged_messages ENABLE ALWAYS TRIGGER phasegate_store;

-- A payload has the same column in each version, so an edit must name the version that it writes.
UPDATE phasegate.control SET admitted_versions = admitted_versions
  || ARRAY(SELECT format || '=' || write_version FROM phasegate.formats WHERE write_version IS NOT NULL)
WHERE store = 'TABLE';

CREATE FUNCTION phasegate.check_payload_edit(format_name text, old_row anyelement, new_row anyelement) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  payload_column text;
  edit_version integer;
  is_changed boolean;
BEGIN
  SELECT definition::jsonb #>> '{mapping,payloadColumn}', coalesce(phasegate.find_writer_version(format_name),
    CASE current_setting('phasegate.assumes_write_version', true) WHEN 'on' THEN write_version END,
    (definition::jsonb #>> '{mapping,baselineVersion}')::integer)
  INTO payload_column, edit_version FROM phasegate.formats WHERE format = format_name;
  IF payload_column IS NULL OR new_row.phasegate_version = edit_version THEN
    RETURN;
  END IF;
  EXECUTE format('SELECT ($1).%1$I::text COLLATE "C" IS DISTINCT FROM ($2).%1$I::text', payload_column)
  INTO is_changed USING old_row, new_row;
  IF is_changed THEN
    RAISE 'WRONG_VERSION: a row of format=% has version=%, but the edit writes a payload of version=%',
      format_name, new_row.phasegate_version, edit_version
      USING HINT = 'Pass FORMAT=VERSION to start_edit or --table-version, and select rows by phasegate_version.';
  END IF;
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
  IF NEW.phasegate_version = OLD.phasegate_version
      AND current_setting('phasegate.autocommit_header', true) = 'edit' THEN
    PERFORM phasegate.check_payload_edit(TG_ARGV[0], OLD, NEW);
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

-- Stays empty. An inserted ID blocks other insertions until the commit, also after its deletion, and
-- needs no entry in the server's lock table.
CREATE UNLOGGED TABLE phasegate.key_locks (id bigint PRIMARY KEY);

CREATE FUNCTION phasegate.insert_key_lock(key_id bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  lock_id tid;
BEGIN
  INSERT INTO phasegate.key_locks VALUES (key_id) RETURNING ctid INTO lock_id;
  DELETE FROM phasegate.key_locks WHERE ctid = lock_id;
END $$ SET enable_seqscan = off;

-- Makes the transaction lock the keys of a format only in key_locks. It waits for the writers that
-- have locked theirs without that table.
CREATE FUNCTION phasegate.start_large_batch(batch_id bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock(batch_id);
  PERFORM set_config('phasegate.batch_ids', (batch_id || array_remove(
    nullif(current_setting('phasegate.batch_ids', true), '')::bigint[], batch_id))::text, true);
END $$;

-- batch_ids has the argument of start_large_batch for the format of each key.
CREATE FUNCTION phasegate.lock_keys(key_ids bigint[], batch_ids bigint[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  own_batch_ids bigint[] := nullif(current_setting('phasegate.batch_ids', true), '');
  unused text;
BEGIN
  FOR key_index IN 1 .. cardinality(key_ids) LOOP
    IF batch_ids[key_index] = ANY(own_batch_ids) THEN
      unused := phasegate.insert_key_lock(key_ids[key_index]);
    ELSE
      unused := pg_advisory_xact_lock(key_ids[key_index]);
      IF NOT pg_try_advisory_xact_lock_shared(batch_ids[key_index]) THEN
        unused := phasegate.insert_key_lock(key_ids[key_index]);
      END IF;
    END IF;
  END LOOP;
END $$;

-- Fails unless the queue is in use, or fewer than max_count others are.
CREATE FUNCTION phasegate.check_queue_count(format_name text, queue_name text, max_count integer)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  queue_count bigint;
  is_counted boolean;
BEGIN
  PERFORM pg_advisory_xact_lock(hashtext('phasegate.queue_count'));
  SELECT count(*), bool_or(format = format_name AND queue = queue_name) INTO queue_count, is_counted
  FROM phasegate.partitions p
  WHERE removed_at_sequence IS DISTINCT FROM last_sequence OR EXISTS (SELECT FROM phasegate.messages
    WHERE format = p.format AND queue = p.queue AND ready_at IS NOT NULL AND requirement = '');
  IF queue_count >= max_count AND NOT is_counted THEN
    RAISE 'queueCount=% exceeds the limit of %', queue_count + 1, max_count
      USING ERRCODE = 'program_limit_exceeded';
  END IF;
END $$;
