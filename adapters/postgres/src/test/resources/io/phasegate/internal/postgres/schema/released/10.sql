-- The changes of SQL tables that have begun, and the latest contracted one of each table.
CREATE TABLE phasegate.column_changes (
  format text,
  version integer,
  start_epoch bigint NOT NULL,
  stage text NOT NULL,
  plan text NOT NULL,
  PRIMARY KEY (format, version)
);

-- The pages that a stage of a change has yet to visit.
CREATE TABLE phasegate.remaining_pages (
  start_epoch bigint,
  stage text,
  file_id oid,
  -- A logical copy of the database has its rows on other pages.
  copy_id text,
  page_count bigint NOT NULL,
  pages int8multirange NOT NULL,
  PRIMARY KEY (start_epoch, stage, file_id, copy_id)
);

-- Never has a visible row. Unlike advisory locks, its entries use no shared memory.
CREATE UNLOGGED TABLE phasegate.unique_value_locks (hash bigint PRIMARY KEY);

-- Waits for every open transaction that has locked the value.
CREATE FUNCTION phasegate.lock_unique_value(value text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  -- Some keys are equal regardless of case.
  value_hash bigint := hashtextextended(lower(value), 0);
  lock_id tid;
BEGIN
  INSERT INTO phasegate.unique_value_locks VALUES (value_hash) RETURNING ctid INTO lock_id;
  DELETE FROM phasegate.unique_value_locks WHERE ctid = lock_id;
END $$ SET enable_seqscan = off;

-- Returns the version of a SQL table whose columns the current statement uses.
CREATE FUNCTION phasegate.get_writer_version(format text) RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  entry_prefix text := ' ' || format || '=';
  entries text := ' ' || coalesce(current_setting('phasegate.versions', true), '');
BEGIN
  IF strpos(entries, entry_prefix) = 0 THEN
    entries := split_part(split_part(left(current_query(), 65536), '/*phasegate', 2), '*/', 1);
  END IF;
  IF coalesce(strpos(entries, entry_prefix), 0) = 0 THEN
    RAISE 'MISSING_VERSION: table=% is being changed, and the statement names no version of it', format
      USING ERRCODE = 'PG010', HINT = 'Declare the table as a SqlTable, or set phasegate.versions.';
  END IF;
  RETURN split_part(split_part(entries, entry_prefix, 2), ' ', 1);
END $$;

-- Returns the default of a column or of its domain, or the empty string.
CREATE FUNCTION phasegate.get_column_default(table_id oid, column_name name) RETURNS text
LANGUAGE sql STABLE SET search_path = '' SET DateStyle = ISO SET TimeZone = UTC
SET IntervalStyle = postgres AS $$
  SELECT coalesce(pg_get_expr(adbin, adrelid), pg_get_expr(typdefaultbin, 0), '')
  FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
    LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
  WHERE attrelid = table_id AND attname = column_name
$$;

-- Called for a value that is neither known_default nor the result of the conversion. If the default
-- has been altered since, the value may be the new default.
CREATE FUNCTION phasegate.refuse_inserted_column(
  table_id oid, column_name name, known_default text, writer_version integer) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF phasegate.get_column_default(table_id, column_name) = known_default THEN
    RAISE 'WRONG_VERSION: an INSERT with version=% of table=% sets column=% of another version',
      writer_version, table_id::regclass, column_name USING ERRCODE = 'PG011';
  END IF;
END $$;
