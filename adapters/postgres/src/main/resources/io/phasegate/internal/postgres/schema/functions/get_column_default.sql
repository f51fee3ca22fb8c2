-- Returns the default of a column or of its domain, or the empty string.
CREATE OR REPLACE FUNCTION phasegate.get_column_default(table_id oid, column_name name) RETURNS text
LANGUAGE sql STABLE SET search_path = '' SET DateStyle = ISO SET TimeZone = UTC
SET IntervalStyle = postgres AS $$
  SELECT coalesce(pg_get_expr(adbin, adrelid), pg_get_expr(typdefaultbin, 0), '')
  FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
    LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
  WHERE attrelid = table_id AND attname = column_name
$$;
