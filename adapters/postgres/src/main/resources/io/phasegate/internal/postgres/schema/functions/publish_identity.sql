-- Copies the table's cluster ID and generation into a function's body, which a role without access to
-- the schema can read in pg_proc. The caller has locked the table's row of phasegate.control.
CREATE OR REPLACE FUNCTION phasegate.publish_identity() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  -- The divisor is Generations.EPOCHS_PER_GENERATION.
  body text := format('SELECT %L::bigint[]', ARRAY[
    (SELECT cluster_id FROM phasegate.heartbeats WHERE store = 'TABLE'), phasegate.get_minimum_epoch('TABLE') / 1000000]);
BEGIN
  IF body IS DISTINCT FROM (SELECT prosrc FROM pg_proc WHERE oid = to_regproc('phasegate.get_identity')) THEN
    EXECUTE format('CREATE OR REPLACE FUNCTION phasegate.get_identity() RETURNS bigint[] LANGUAGE sql AS %L', body);
  END IF;
END $$;
