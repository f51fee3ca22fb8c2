-- Returns the type that remains after removing every domain and array.
CREATE OR REPLACE FUNCTION phasegate.get_scalar_type(type_id oid, type_modifier integer) RETURNS text
LANGUAGE sql STABLE AS $$
  WITH RECURSIVE types(id, modifier, depth) AS (
    SELECT type_id, type_modifier, 0
    UNION ALL
    SELECT CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END,
      CASE typtype WHEN 'd' THEN typtypmod ELSE modifier END, depth + 1
    FROM types JOIN pg_type ON oid = id WHERE typtype = 'd' OR typcategory = 'A')
  SELECT format_type(id, modifier) FROM types ORDER BY depth DESC LIMIT 1
$$;
