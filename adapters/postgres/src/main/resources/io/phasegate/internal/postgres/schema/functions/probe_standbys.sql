-- Renews each expired lease whose probe has reached every standby, or else writes a probe, which the
-- commit sends. A caller repeats it until the lease is valid.
CREATE OR REPLACE FUNCTION phasegate.probe_standbys() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  lease record;
BEGIN
  PERFORM set_config('synchronous_commit', 'local', true);
  FOR lease IN SELECT * FROM phasegate.primary_leases
    WHERE standby_count > 0 AND phasegate.get_remaining_lease(renewal_time) <= '0' FOR UPDATE SKIP LOCKED
  LOOP
    CONTINUE WHEN lease.probe_lsn IS NOT NULL
      AND NOT phasegate.has_reached_standbys(lease.store, lease.probe_lsn);
    IF lease.probe_lsn IS NOT NULL AND phasegate.get_remaining_lease(lease.probe_time) > '0' THEN
      UPDATE phasegate.primary_leases SET renewal_time = probe_time, probe_lsn = NULL
      WHERE store = lease.store;
    ELSE
      UPDATE phasegate.primary_leases
      SET probe_time = now(), probe_lsn = pg_logical_emit_message(true, 'phasegate', '')
      WHERE store = lease.store;
    END IF;
  END LOOP;
END $$;
