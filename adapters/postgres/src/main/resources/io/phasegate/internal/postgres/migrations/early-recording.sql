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
  IF current_setting('phasegate.commit_check', true) = 'early' THEN
    RETURN current_setting('phasegate.marker_id');
  ELSIF current_setting('transaction_read_only')::boolean THEN
    RETURN NULL;
  END IF;
  SELECT string_agg(DISTINCT format('%s.%I', connamespace::regnamespace, conname), ', ')
  INTO constraint_names FROM pg_constraint
  WHERE contype = 't' AND conname IN ('phasegate_write', 'phasegate_delete')
    AND has_schema_privilege(connamespace, 'USAGE');
  IF constraint_names IS NULL THEN
    RETURN NULL;
  END IF;
  INSERT INTO phasegate.commit_guards VALUES (pg_current_xact_id());
  DELETE FROM phasegate.commit_guards WHERE transaction_id = pg_current_xact_id();
  PERFORM set_config('phasegate.commit_check', 'early', true);
  label := set_config('phasegate.marker_id', coalesce(
    nullif(current_setting('phasegate.marker_id', true), ''), nextval('phasegate.revisions')::text), true);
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
