-- Aborts the transaction unless the condition holds. The message is the name of the condition.
CREATE OR REPLACE FUNCTION phasegate.require_condition(condition boolean, name text) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  IF condition THEN
    RETURN true;
  END IF;
  RAISE '%', name USING ERRCODE = 'PG002';
END $$;
