-- The rows that a transaction changed other than by a put of the library: by a cascade, a trigger
-- or plain SQL. They are removed once their cache entries are invalidated.
CREATE TABLE phasegate.changed_rows (
  -- One value of phasegate.revisions for each transaction.
  id bigint,
  row_index bigint,
  format text NOT NULL,
  key text NOT NULL,
  -- The inbox marker of the transaction, if it has one.
  marker_id text DEFAULT nullif(current_setting('phasegate.marker_id', true), ''),
  PRIMARY KEY (id, row_index)
);
CREATE INDEX ON phasegate.changed_rows (marker_id) WHERE marker_id IS NOT NULL;

-- What the row triggers need of the fence.
ALTER TABLE phasegate.formats
  ADD write_version integer,
  -- The columns that some live version lacks. Only a Java converter can keep them consistent.
  ADD converted_columns text[] NOT NULL DEFAULT '{}';

-- A subscriber copies rows that the publisher's triggers have checked and recorded.
CREATE FUNCTION phasegate.is_replication_worker() RETURNS boolean LANGUAGE sql AS $$
  SELECT EXISTS (SELECT FROM pg_stat_subscription WHERE pid = pg_backend_pid())
$$;

CREATE OR REPLACE FUNCTION phasegate.check_writer() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  epoch bigint := nullif(current_setting('phasegate.epoch', true), '');
BEGIN
  IF epoch IS NULL THEN
    RAISE 'STALE_EPOCH: table=% is enforced, and the transaction has no phasegate.epoch',
      TG_TABLE_NAME USING ERRCODE = 'PG001';
  ELSIF TG_OP = 'TRUNCATE' THEN
    RAISE 'TRUNCATE of table=% would invalidate no cache entry; use DELETE', TG_TABLE_NAME;
  END IF;
  PERFORM phasegate.lock_epoch('phasegate.table_fence', epoch, epoch);
  RETURN NULL;
END $$;

-- The BEFORE trigger of a row that the library does not write. The argument is the format.
CREATE FUNCTION phasegate.assign_revision() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  state record;
  column_name text;
BEGIN
  SELECT write_version, converted_columns INTO state FROM phasegate.formats
  WHERE format = TG_ARGV[0];
  IF NEW.phasegate_version <> state.write_version
      AND NEW.phasegate_version IS DISTINCT FROM OLD.phasegate_version THEN
    RAISE 'WRONG_VERSION: a new row of table=% needs phasegate_version=%, not %',
      TG_TABLE_NAME, state.write_version, NEW.phasegate_version;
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

CREATE FUNCTION phasegate.record_change(format_name text, row_key text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  change_id text := nullif(current_setting('phasegate.change_id', true), '');
  row_count bigint := 0;
BEGIN
  IF change_id IS NULL THEN
    change_id := set_config('phasegate.change_id', nextval('phasegate.revisions')::text, true);
  ELSE
    row_count := current_setting('phasegate.changed_row_count');
  END IF;
  row_count := set_config('phasegate.changed_row_count', (row_count + 1)::text, true);
  INSERT INTO phasegate.changed_rows VALUES (change_id::bigint, row_count, format_name, row_key);
END $$;

-- Returns the expression of the key of the row variable row_name, as KeyColumns defines it.
CREATE FUNCTION phasegate.format_key_expression(mapping jsonb, row_name text) RETURNS text
LANGUAGE sql AS $$
  SELECT string_agg(
    format(
      CASE jsonb_array_length(mapping -> 'keyColumns') WHEN 1 THEN '%s.%I::text'
        ELSE 'replace(replace(%s.%I::text, ''%%'', ''%%25''), '':'', ''%%3A'')' END,
      row_name, name),
    ' || '':'' || ' ORDER BY ordinality)
  FROM jsonb_array_elements_text(mapping -> 'keyColumns') WITH ORDINALITY columns(name)
$$;

CREATE FUNCTION phasegate.find_table(definition text) RETURNS regclass LANGUAGE sql STABLE AS $$
  SELECT to_regclass(format('%I.%I',
    definition::jsonb #>> '{mapping,schema}', definition::jsonb #>> '{mapping,table}'))
$$;

-- Creates or repairs the triggers of an enforced table. They fire in every
-- session_replication_role.
CREATE FUNCTION phasegate.install_triggers(definition text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  mapping jsonb := definition::jsonb -> 'mapping';
  table_id regclass := phasegate.find_table(definition);
  recorder text := 'phasegate.record_'
    || left(encode(sha256(convert_to(mapping ->> 'format', 'UTF8')), 'hex'), 32) || '()';
  is_local text := '(current_setting(''session_replication_role'') <> ''replica''
    OR NOT phasegate.is_replication_worker())';
  is_plain_write text := '(current_setting(''phasegate.converting'', true) IS DISTINCT FROM ''on''
      OR pg_trigger_depth() > 0)
    AND NEW.phasegate_revision::text IS DISTINCT FROM current_setting(''phasegate.revision'', true)
    AND ' || is_local;
  trigger_name text;
  template text;
BEGIN
  EXECUTE format(
    'CREATE OR REPLACE FUNCTION %s RETURNS trigger LANGUAGE plpgsql AS %L',
    recorder,
    format(
      'DECLARE
        old_key text COLLATE "C" := %2$s;
        new_key text COLLATE "C" := %3$s;
      BEGIN
        PERFORM phasegate.record_change(%1$L, coalesce(new_key, old_key));
        IF old_key <> new_key THEN
          PERFORM phasegate.record_change(%1$L, old_key);
        END IF;
        RETURN NULL;
      END',
      mapping ->> 'format',
      phasegate.format_key_expression(mapping, 'OLD'),
      phasegate.format_key_expression(mapping, 'NEW')));
  FOR trigger_name, template IN VALUES
    ('phasegate_fence', 'CREATE TRIGGER %I BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s
      FOR EACH STATEMENT WHEN (%3$s) EXECUTE FUNCTION phasegate.check_writer()'),
    ('phasegate_revision', 'CREATE TRIGGER %I BEFORE INSERT OR UPDATE ON %s
      FOR EACH ROW WHEN (%4$s) EXECUTE FUNCTION phasegate.assign_revision(%6$L)'),
    ('phasegate_write', 'CREATE CONSTRAINT TRIGGER %I AFTER INSERT OR UPDATE ON %s
      INITIALLY DEFERRED FOR EACH ROW WHEN (%4$s) EXECUTE FUNCTION %5$s'),
    ('phasegate_delete', 'CREATE CONSTRAINT TRIGGER %I AFTER DELETE ON %s
      INITIALLY DEFERRED FOR EACH ROW WHEN (%3$s) EXECUTE FUNCTION %5$s')
  LOOP
    EXECUTE format('DROP TRIGGER IF EXISTS %I ON %s', trigger_name, table_id);
    EXECUTE format(
      template, trigger_name, table_id, is_local, is_plain_write, recorder, mapping ->> 'format');
    EXECUTE format('ALTER TABLE %s ENABLE ALWAYS TRIGGER %I', table_id, trigger_name);
  END LOOP;
END $$;

SELECT phasegate.install_triggers(definition) FROM phasegate.formats
WHERE EXISTS (SELECT FROM pg_trigger
  WHERE tgrelid = phasegate.find_table(definition) AND tgname = 'phasegate_fence');

-- Bit 1 of tgtype is FOR EACH ROW, and bits 4 and 16 are the INSERT and UPDATE events.
CREATE FUNCTION phasegate.has_statement_trigger(table_id regclass) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_trigger
    WHERE tgrelid = table_id AND tgtype & 1 = 0 AND tgtype & 20 <> 0 AND tgname <> 'phasegate_fence');
END $$;

CREATE FUNCTION phasegate.check_no_statement_trigger(table_id regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF phasegate.has_statement_trigger(table_id) THEN
    RAISE 'the triggers of table=% changed', table_id USING ERRCODE = 'PG001';
  END IF;
END $$;
