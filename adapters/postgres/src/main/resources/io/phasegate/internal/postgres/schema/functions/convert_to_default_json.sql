-- Like to_json, but with the role's notations instead of those that each transaction selects. The
-- SET clauses restore those on return.
CREATE OR REPLACE FUNCTION phasegate.convert_to_default_json(column_value anyelement) RETURNS json
LANGUAGE plpgsql STABLE SET IntervalStyle = iso_8601 SET bytea_output = hex AS $$
BEGIN
  PERFORM set_config('IntervalStyle', NULL, true), set_config('bytea_output', NULL, true);
  RETURN to_json(column_value);
END $$;
