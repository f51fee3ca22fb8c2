-- Returns why check_identity refuses the table, or NULL. It leaves an open transaction usable.
CREATE OR REPLACE FUNCTION phasegate.find_identity_mismatch(caller_cluster_id bigint, epoch bigint) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM phasegate.check_identity(
    'TABLE', (SELECT cluster_id FROM phasegate.heartbeats WHERE store = 'TABLE'), caller_cluster_id, epoch);
  RETURN NULL;
EXCEPTION WHEN SQLSTATE 'PG008' OR SQLSTATE 'PG009' THEN
  RETURN SQLERRM;
END $$;
