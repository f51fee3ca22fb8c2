CREATE OR REPLACE FUNCTION phasegate.check_no_statement_trigger(table_id regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF phasegate.has_statement_trigger(table_id) THEN
    RAISE 'the triggers of table=% changed', table_id USING ERRCODE = 'PG001';
  END IF;
END $$;
