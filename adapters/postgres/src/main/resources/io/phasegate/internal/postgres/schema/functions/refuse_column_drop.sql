CREATE OR REPLACE FUNCTION phasegate.refuse_column_drop(row_version integer, column_names text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'a row of version=% needs columns=%', row_version, column_names;
END $$;
