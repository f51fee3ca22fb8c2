-- For a former primary: ends its lease, and adds a known standby that no probe reaches. Returns whether
-- every result of get_lease_millis from before the first call has expired.
CREATE OR REPLACE FUNCTION phasegate.record_successor(store_name text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('synchronous_commit', 'local', true);
  INSERT INTO phasegate.known_standbys VALUES (store_name, 'successor', 1, now()) ON CONFLICT DO NOTHING;
  UPDATE phasegate.primary_leases SET renewal_time = 'epoch', probe_lsn = NULL,
    standby_count = (SELECT count(*) FROM phasegate.known_standbys WHERE store = store_name)
  WHERE store = store_name;
  RETURN (SELECT standby_time < now() - interval '3 seconds' FROM phasegate.known_standbys
    WHERE store = store_name AND standby_name = 'successor');
END $$;
