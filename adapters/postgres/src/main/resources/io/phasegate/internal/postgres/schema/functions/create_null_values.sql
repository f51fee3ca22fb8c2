-- Returns null for each of column_names, and for the generated columns, which a BEFORE trigger
-- cannot read. A domain may refuse NULL.
CREATE OR REPLACE FUNCTION phasegate.create_null_values(table_id oid, column_names text[]) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT coalesce(jsonb_object_agg(attname, NULL::text), '{}') FROM pg_attribute
    WHERE attrelid = table_id AND (attname = ANY(column_names)
      OR attgenerated <> '' AND (SELECT typtype <> 'd' FROM pg_type WHERE oid = atttypid)));
END $$;
