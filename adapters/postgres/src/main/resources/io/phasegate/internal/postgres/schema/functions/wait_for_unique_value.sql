-- Waits like lock_unique_value, but keeps no lock.
CREATE OR REPLACE FUNCTION phasegate.wait_for_unique_value(value text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO phasegate.unique_value_locks VALUES (hashtextextended(value, 0));
  RAISE raise_exception;
EXCEPTION WHEN raise_exception THEN
  RETURN;
END $$;
