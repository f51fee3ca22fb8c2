-- Bit 1 of tgtype is FOR EACH ROW, and bits 4 and 16 are the INSERT and UPDATE events.
CREATE OR REPLACE FUNCTION phasegate.has_statement_trigger(table_id regclass) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_trigger
    WHERE tgrelid = table_id AND tgtype & 1 = 0 AND tgtype & 20 <> 0 AND tgname <> 'phasegate_fence');
END $$;
