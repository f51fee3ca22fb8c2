-- Returns the next value of phasegate.revisions, and keeps the result of lastval(), from which the
-- application can read its generated key. See journal/bugs/sequence-values.md.
CREATE OR REPLACE FUNCTION phasegate.allocate_revision() RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  former_value bigint := phasegate.find_last_value();
  revision bigint := nextval('phasegate.revisions');
  unused text := phasegate.restore_last_value(former_value);
BEGIN
  RETURN revision;
END $$;
