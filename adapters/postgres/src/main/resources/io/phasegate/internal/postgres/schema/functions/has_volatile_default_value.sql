-- Returns whether a column has a volatile default, and the client's statement cannot have supplied
-- its value: the column list lacks the name, or the VALUES are too few to reach the column.
CREATE OR REPLACE FUNCTION phasegate.has_volatile_default_value(table_id oid, column_name name) RETURNS boolean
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
