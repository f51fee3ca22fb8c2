CREATE OR REPLACE FUNCTION phasegate.list_key_columns(table_id regclass) RETURNS SETOF pg_attribute
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY SELECT a.* FROM pg_constraint c, unnest(conkey) WITH ORDINALITY keys(number), pg_attribute a
  WHERE conrelid = table_id AND contype = 'p' AND attrelid = table_id AND attnum = number
  ORDER BY ordinality;
END $$;
