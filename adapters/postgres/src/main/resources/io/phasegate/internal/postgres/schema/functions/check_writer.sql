-- The statement trigger of an enforced table.
CREATE OR REPLACE FUNCTION phasegate.check_writer() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  unused text := phasegate.check_transaction(TG_TABLE_NAME);
BEGIN
  IF TG_OP = 'TRUNCATE' THEN
    RAISE 'TRUNCATE of table=% would invalidate no cache entry; use DELETE', TG_TABLE_NAME;
  END IF;
  RETURN NULL;
END $$;
