-- Fails if the client built its statements for other column types.
CREATE OR REPLACE FUNCTION phasegate.check_columns(table_id regclass, expected_hash bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF phasegate.hash_columns(table_id) <> expected_hash THEN
    RAISE 'the columns of table=% changed', table_id USING ERRCODE = 'PG001';
  END IF;
END $$;
