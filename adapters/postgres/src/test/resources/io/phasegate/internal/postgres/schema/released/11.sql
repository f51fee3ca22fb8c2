-- The caller folds the case of a value whose key ignores it.
CREATE OR REPLACE FUNCTION phasegate.lock_unique_value(value text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  lock_id tid;
BEGIN
  INSERT INTO phasegate.unique_value_locks VALUES (hashtextextended(value, 0)) RETURNING ctid INTO lock_id;
  DELETE FROM phasegate.unique_value_locks WHERE ctid = lock_id;
END $$ SET enable_seqscan = off;

-- Waits like lock_unique_value, but keeps no lock.
CREATE FUNCTION phasegate.wait_for_unique_value(value text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO phasegate.unique_value_locks VALUES (hashtextextended(value, 0));
  RAISE raise_exception;
EXCEPTION WHEN raise_exception THEN
  RETURN;
END $$;

-- Returns the entries of the client statement's comment. Each read of a long statement copies it, so
-- a setting keeps them for its further rows.
CREATE FUNCTION phasegate.get_comment_entries() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  prefix text := extract(epoch FROM statement_timestamp()) || ':';
  cached text := current_setting('phasegate.comment_entries', true);
BEGIN
  IF starts_with(cached, prefix) IS NOT TRUE THEN
    cached := set_config('phasegate.comment_entries',
      concat(prefix, split_part(split_part(left(current_query(), 65536), '/*phasegate', 2), '*/', 1)), true);
  END IF;
  RETURN substr(cached, length(prefix) + 1);
END $$;

-- Returns the version of a SQL table whose columns the current statement uses, or NULL.
CREATE FUNCTION phasegate.find_writer_version(format text) RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  entry_prefix text := ' ' || format || '=';
  entries text := ' ' || coalesce(current_setting('phasegate.versions', true), '');
BEGIN
  IF strpos(entries, entry_prefix) = 0 THEN
    entries := phasegate.get_comment_entries();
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

-- The hidden values of the rows that open transactions have deleted. Never has a committed row.
-- Its functions use no query, whose predicate locks would fail serializable transactions.
CREATE UNLOGGED TABLE phasegate.deleted_rows (
  transaction_id xid8,
  row_hash bytea,
  column_values text[],
  PRIMARY KEY (transaction_id, row_hash)
);

CREATE FUNCTION phasegate.remove_deleted_row() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  row_id tid := NEW.ctid;
BEGIN
  DELETE FROM phasegate.deleted_rows WHERE ctid = row_id;
  RETURN NULL;
END $$;

CREATE CONSTRAINT TRIGGER phasegate_remove AFTER INSERT OR UPDATE ON phasegate.deleted_rows
  INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.column_values IS NOT NULL)
  EXECUTE FUNCTION phasegate.remove_deleted_row();
ALTER TABLE phasegate.deleted_rows ENABLE ALWAYS TRIGGER phasegate_remove;

-- Without a primary key, equal values do not identify a row.
CREATE FUNCTION phasegate.store_deleted_row(table_id oid, visible_values text, stored_values text[])
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_index WHERE indrelid = table_id AND indisprimary) THEN
    INSERT INTO phasegate.deleted_rows
    VALUES (pg_current_xact_id(), sha256(oidsend(table_id) || textsend(visible_values)), stored_values)
    ON CONFLICT (transaction_id, row_hash) DO UPDATE SET column_values = stored_values;
    PERFORM set_config('phasegate.has_deleted_rows', 'on', true);
  END IF;
END $$;

-- Removes and returns what store_deleted_row has stored in this transaction, or returns NULL.
CREATE FUNCTION phasegate.take_deleted_row(table_id oid, visible_values text) RETURNS text[]
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  row_id tid;
  stored_values text[];
BEGIN
  IF visible_values IS NOT NULL THEN
    INSERT INTO phasegate.deleted_rows
    VALUES (pg_current_xact_id(), sha256(oidsend(table_id) || textsend(visible_values)))
    ON CONFLICT (transaction_id, row_hash) DO UPDATE SET row_hash = excluded.row_hash
    RETURNING ctid, column_values INTO row_id, stored_values;
    DELETE FROM phasegate.deleted_rows WHERE ctid = row_id;
  END IF;
  RETURN stored_values;
END $$;

-- Returns null for each of column_names, and for the generated columns, which a BEFORE trigger
-- cannot read. A domain may refuse NULL.
CREATE FUNCTION phasegate.create_null_values(table_id oid, column_names text[]) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT coalesce(jsonb_object_agg(attname, NULL::text), '{}') FROM pg_attribute
    WHERE attrelid = table_id AND (attname = ANY(column_names)
      OR attgenerated <> '' AND (SELECT typtype <> 'd' FROM pg_type WHERE oid = atttypid)));
END $$;

-- Parses the INSERT or COPY of the client's statement, if only one can reach the table. rest follows
-- the target's name and alias.
CREATE FUNCTION phasegate.parse_insert(table_id oid, OUT target_id regclass, OUT rest text)
LANGUAGE plpgsql AS $$
DECLARE
  name_pattern CONSTANT text := '(?:[[:alpha:]_][\w$]*|(?:"[^"]+")+)';
  statement text := left(current_query(), 8192);
  heads text[] := ARRAY(SELECT parts[1]
    FROM regexp_matches(current_query(),
        format('\m((?:insert\s+into|merge\s+into|copy)\s+(%1$s(?:\.%1$s)?))', name_pattern), 'gi') parts
      JOIN pg_class c ON c.oid = to_regclass(parts[2])
    WHERE relkind = 'v' OR c.oid = table_id OR c.oid IN (SELECT relid FROM pg_partition_ancestors(table_id)));
  head text := heads[1];
BEGIN
  IF cardinality(heads) = 1 AND head !~* '^merge' AND strpos(statement, head) > 0 AND pg_trigger_depth() = 1 THEN
    target_id := to_regclass(regexp_replace(head, '(?i)^(insert\s+into|copy)\s+', ''));
    rest := regexp_replace(substr(statement, strpos(statement, head) + length(head)),
      format('(?i)^\s*(as\s+%s\s*)?', name_pattern), '');
  END IF;
END $$ SET standard_conforming_strings = on;

-- Returns the columns of a table that the view reads into which the client's statement inserts.
CREATE FUNCTION phasegate.list_view_columns(table_id oid) RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
  prefix text := extract(epoch FROM statement_timestamp()) || ':' || pg_trigger_depth() || ':'
    || coalesce(pg_partition_root(table_id)::oid, table_id) || ':';
  cached text := current_setting('phasegate.insert_target', true);
  view_id oid;
BEGIN
  IF starts_with(cached, prefix) IS NOT TRUE THEN
    cached := set_config('phasegate.insert_target', concat(prefix, (phasegate.parse_insert(table_id)).target_id::oid), true);
  END IF;
  view_id := nullif(substr(cached, length(prefix) + 1), '');
  IF view_id IS NULL OR view_id = table_id OR view_id = pg_partition_root(table_id) THEN
    RETURN '{}';
  END IF;
  RETURN ARRAY(
    WITH RECURSIVE sources(id, column_number) AS (
      SELECT view_id, 0
      UNION SELECT refobjid, refobjsubid FROM sources
        JOIN pg_rewrite r ON ev_class = id AND ev_type = '1'
        JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid AND refclassid = 'pg_class'::regclass)
    SELECT attname::text FROM sources JOIN pg_attribute ON attrelid = id AND attnum = column_number
    WHERE id = table_id OR id IN (SELECT relid FROM pg_partition_ancestors(table_id)));
END $$;

-- Returns whether a column has a volatile default, and the client's statement cannot have supplied
-- its value: the column list lacks the name, or the VALUES are too few to reach the column.
CREATE FUNCTION phasegate.has_volatile_default_value(table_id oid, column_name name) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  parsed record := phasegate.parse_insert(table_id);
  column_list text := substring(parsed.rest FROM '(?i)^[(]([^()]*)[)]\s*(?:values|select|with|overriding|from)');
BEGIN
  IF (parsed.target_id = table_id
        OR parsed.target_id IN (SELECT relid FROM pg_partition_ancestors(table_id))) IS NOT TRUE
      OR NOT EXISTS (SELECT FROM pg_attribute JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum,
          regexp_matches(adbin, 'funcid ([0-9]+)', 'g') id JOIN pg_proc p ON p.oid = id[1]::oid
        WHERE attrelid = table_id AND attname = column_name AND provolatile = 'v') THEN
    RETURN false;
  ELSIF column_list IS NOT NULL THEN
    RETURN column_name ~ '^\w+$' AND column_list !~* ('\m' || column_name || '\M');
  END IF;
  RETURN parsed.rest ~* '^values[^*]*$' AND length(current_query()) <= 8192
    AND cardinality(string_to_array(parsed.rest, ',')) < (SELECT count(*) FROM pg_attribute
      WHERE attrelid = parsed.target_id AND NOT attisdropped AND attnum BETWEEN 1 AND
        (SELECT attnum FROM pg_attribute WHERE attrelid = parsed.target_id AND attname = column_name));
END $$ SET standard_conforming_strings = on;

-- Returns the entry for check_positional_inserts if the client's statement is an INSERT without a
-- column list whose first row of VALUES is simple enough to count, and otherwise NULL.
CREATE FUNCTION phasegate.describe_positional_insert(table_id oid) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  parsed record := phasegate.parse_insert(table_id);
  row_text text := substring(regexp_replace(parsed.rest, '''[^''\\]*''', '', 'g')
    FROM '(?i)^values\s*[(]((?:[^()]|[(][^()]*[)])*)[)]');
BEGIN
  IF row_text ~ '[][*"''\\]|--|[$](?![0-9])' THEN
    RETURN NULL;
  END IF;
  RETURN encode(convert_to(parsed.target_id::text, 'UTF8'), 'hex') || ':'
    || cardinality(string_to_array(' ' || regexp_replace(row_text, '[(][^()]*[)]', '', 'g'), ','));
END $$ SET standard_conforming_strings = on;

-- Fails if an INSERT without a column list of the client's statement assigns its values to other
-- columns than it would without hidden_names. The wrapper describes each as TARGET:COUNT:SOURCE:LIST,
-- with the number of its values or the table that has as many columns, and the list that it has added.
-- The names are hexadecimal. Only the first row of a statement is checked.
CREATE FUNCTION phasegate.check_positional_inserts(table_id oid, writer_version integer, hidden_names text[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  root_id oid := coalesce(pg_partition_root(table_id)::oid, table_id);
  statement_key text := concat_ws(':', extract(epoch FROM statement_timestamp()), root_id, writer_version);
  insert_comment text;
  entries text[] := '{}';
  entry text;
  target_id regclass;
  value_count integer;
  added_list text;
  all_names text[];
  visible_names text[];
BEGIN
  IF pg_trigger_depth() > 1 OR current_setting('phasegate.checked_inserts', true) = statement_key THEN
    RETURN;
  END IF;
  statement_key := set_config('phasegate.checked_inserts', statement_key, true);
  insert_comment := split_part(current_query(), '*/', 2);
  IF starts_with(insert_comment, '/*phasegate-inserts ') THEN
    entries := (string_to_array(insert_comment, ' '))[2:];
  ELSIF current_setting('phasegate.versions', true) <> '' THEN
    -- The client may lack the wrapper.
    entries := array_remove(ARRAY[phasegate.describe_positional_insert(table_id)], NULL);
  END IF;
  FOREACH entry IN ARRAY entries LOOP
    target_id := to_regclass(convert_from(decode(split_part(entry, ':', 1), 'hex'), 'UTF8'));
    CONTINUE WHEN coalesce(pg_partition_root(target_id), target_id)::oid IS DISTINCT FROM root_id;
    value_count := nullif(split_part(entry, ':', 2), '');
    IF value_count IS NULL AND split_part(entry, ':', 3) <> '' THEN
      SELECT count(*) INTO value_count FROM pg_attribute WHERE attnum > 0 AND NOT attisdropped
        AND attrelid = to_regclass(convert_from(decode(split_part(entry, ':', 3), 'hex'), 'UTF8'));
    END IF;
    SELECT array_agg(attname ORDER BY attnum),
        array_agg(attname ORDER BY attnum) FILTER (WHERE attname <> ALL(hidden_names))
      INTO all_names, visible_names FROM pg_attribute WHERE attrelid = target_id AND attnum > 0 AND NOT attisdropped;
    value_count := coalesce(value_count, cardinality(visible_names));
    added_list := nullif(convert_from(decode(split_part(entry, ':', 4), 'hex'), 'UTF8'), '');
    -- More values than the version has columns are meant for those of the table.
    IF coalesce(added_list, array_to_string(all_names[:value_count], ', ')) <> array_to_string(
        (CASE WHEN value_count <= cardinality(visible_names) THEN visible_names ELSE all_names END)[:value_count], ', ') THEN
      RAISE 'WRONG_VERSION: an INSERT with version=% into table=% needs a column list, because the table has the columns of several versions',
        writer_version, target_id USING ERRCODE = 'PG011',
        HINT = format('The columns of that version are %s.', array_to_string(visible_names, ', '));
    END IF;
  END LOOP;
END $$;

-- Copies the stages into a function's body. A role without access to the schema can read that in
-- pg_proc, and every dump has it. The lock makes the query see every earlier writer.
CREATE FUNCTION phasegate.publish_column_changes() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock(hashtextextended('phasegate.list_column_changes', 0));
  EXECUTE format('CREATE OR REPLACE FUNCTION phasegate.list_column_changes() RETURNS json LANGUAGE sql AS %L',
    format('SELECT %L::json', (SELECT coalesce(json_agg(changes), '[]')
      FROM (SELECT format, version, start_epoch, stage FROM phasegate.column_changes) changes)));
END $$;

CREATE FUNCTION phasegate.track_column_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM phasegate.publish_column_changes();
  RETURN NULL;
END $$;

CREATE TRIGGER phasegate_publish AFTER INSERT OR UPDATE OR DELETE ON phasegate.column_changes
  FOR EACH ROW EXECUTE FUNCTION phasegate.track_column_change();
ALTER TABLE phasegate.column_changes ENABLE ALWAYS TRIGGER phasegate_publish;
SELECT phasegate.publish_column_changes();
