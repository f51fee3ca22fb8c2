-- Returns the entry for check_positional_inserts if the client's statement is an INSERT without a
-- column list whose values can be counted, and otherwise NULL.
CREATE OR REPLACE FUNCTION phasegate.describe_positional_insert(table_id oid) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  parsed record := phasegate.parse_insert(table_id);
BEGIN
  RETURN encode(convert_to(parsed.target_id::text, 'UTF8'), 'hex') || ':' || phasegate.count_positional_values(parsed.rest);
END $$;
