-- Fails unless a read of the column would return the written value.
CREATE OR REPLACE FUNCTION phasegate.require_exact(stored jsonb, written jsonb, column_description text)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF stored = written
      OR jsonb_typeof(written) NOT IN ('object', 'array') AND stored #>> '{}' = written #>> '{}' THEN
    RETURN true;
  END IF;
  RAISE '% cannot hold the value exactly', column_description USING ERRCODE = 'data_exception';
END $$;
