-- The only read of the fence in a check. It never returns NULL, which a comparison would let pass.
CREATE OR REPLACE FUNCTION phasegate.get_minimum_epoch(store_name text) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  minimum_epoch bigint := pg_sequence_last_value(CASE store_name
    WHEN 'TABLE' THEN 'phasegate.table_fence'::regclass ELSE 'phasegate.queue_fence'::regclass END);
BEGIN
  -- That is NULL for an unused sequence, and since PostgreSQL 18 for a role without the privilege.
  -- The slower query fails for such a role.
  IF minimum_epoch IS NOT NULL THEN
    RETURN minimum_epoch;
  ELSIF store_name = 'TABLE' THEN
    RETURN (SELECT last_value FROM phasegate.table_fence);
  END IF;
  RETURN (SELECT last_value FROM phasegate.queue_fence);
END $$;
