-- Returns whether check_serving refuses the table of a primary until the coordinator has acted.
CREATE OR REPLACE FUNCTION phasegate.is_awaiting_coordinator() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN NOT pg_is_in_recovery() AND EXISTS (SELECT FROM phasegate.heartbeats WHERE store = 'TABLE'
    AND (suspension <> 'NONE' OR heartbeat_count > 0 AND run_id <> phasegate.get_run_id()));
END $$;
