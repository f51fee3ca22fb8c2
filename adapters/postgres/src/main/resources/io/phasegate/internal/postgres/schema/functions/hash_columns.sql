CREATE OR REPLACE FUNCTION phasegate.hash_columns(table_id regclass) RETURNS bigint
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT bit_xor(hashtextextended(concat_ws(' ', attname, atttypid, atttypmod), 0))
    FROM pg_attribute WHERE attrelid = table_id AND attnum > 0);
END $$;
