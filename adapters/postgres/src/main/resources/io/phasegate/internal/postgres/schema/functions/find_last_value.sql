-- Returns lastval(), or NULL if the session has no such value or may not read it.
CREATE OR REPLACE FUNCTION phasegate.find_last_value() RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
  RETURN lastval();
EXCEPTION WHEN OTHERS THEN
  RETURN NULL;
END $$;
