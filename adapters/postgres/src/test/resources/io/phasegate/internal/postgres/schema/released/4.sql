-- Returns the type that remains after removing every domain and array.
CREATE FUNCTION phasegate.get_scalar_type(type_id oid, type_modifier integer) RETURNS text
LANGUAGE sql STABLE AS $$
  WITH RECURSIVE types(id, modifier, depth) AS (
    SELECT type_id, type_modifier, 0
    UNION ALL
    SELECT CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END,
      CASE typtype WHEN 'd' THEN typtypmod ELSE modifier END, depth + 1
    FROM types JOIN pg_type ON oid = id WHERE typtype = 'd' OR typcategory = 'A')
  SELECT format_type(id, modifier) FROM types ORDER BY depth DESC LIMIT 1
$$;

CREATE FUNCTION phasegate.hash_columns(table_id regclass) RETURNS bigint
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT bit_xor(hashtextextended(concat_ws(' ', attname, atttypid, atttypmod), 0))
    FROM pg_attribute WHERE attrelid = table_id AND attnum > 0);
END $$;

-- Fails if the client built its statements for other column types.
CREATE FUNCTION phasegate.check_columns(table_id regclass, expected_hash bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF phasegate.hash_columns(table_id) <> expected_hash THEN
    RAISE 'the columns of table=% changed', table_id USING ERRCODE = 'PG001';
  END IF;
END $$;

-- Fails unless a read of the column would return the written value.
CREATE FUNCTION phasegate.require_exact(stored jsonb, written jsonb, column_description text)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF stored = written
      OR jsonb_typeof(written) NOT IN ('object', 'array') AND stored #>> '{}' = written #>> '{}' THEN
    RETURN true;
  END IF;
  RAISE '% cannot hold the value exactly', column_description USING ERRCODE = 'data_exception';
END $$;

-- Like to_json, but with the role's notations instead of those that each transaction selects. The
-- SET clauses restore those on return.
CREATE FUNCTION phasegate.convert_to_default_json(column_value anyelement) RETURNS json
LANGUAGE plpgsql STABLE SET IntervalStyle = iso_8601 SET bytea_output = hex AS $$
BEGIN
  PERFORM set_config('IntervalStyle', NULL, true), set_config('bytea_output', NULL, true);
  RETURN to_json(column_value);
END $$;
