-- Called for a value that is neither known_default nor the result of the conversion. If the default
-- has been altered since, the value may be the new default.
CREATE OR REPLACE FUNCTION phasegate.refuse_inserted_column(
  table_id oid, column_name name, known_default text, writer_version integer) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF phasegate.get_column_default(table_id, column_name) = known_default THEN
    RAISE 'WRONG_VERSION: an INSERT with version=% of table=% sets column=% of another version',
      writer_version, table_id::regclass, column_name USING ERRCODE = 'PG011';
  END IF;
END $$;
