-- Fails if the database is another cluster's, is empty, or lacks the generation of the caller's epoch.
-- A caller without a state passes 0 for both.
CREATE OR REPLACE FUNCTION phasegate.check_identity(
  store_name text, stored_cluster_id bigint, caller_cluster_id bigint, epoch bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  minimum_epoch bigint := phasegate.get_minimum_epoch(store_name);
BEGIN
  IF stored_cluster_id NOT IN (0, caller_cluster_id) AND caller_cluster_id <> 0 THEN
    RAISE 'the store belongs to clusterId=%, but the caller to clusterId=%',
      lpad(to_hex(stored_cluster_id), 16, '0'), lpad(to_hex(caller_cluster_id), 16, '0')
      USING ERRCODE = 'PG008';
  -- The divisor is Generations.EPOCHS_PER_GENERATION.
  ELSIF minimum_epoch / 1000000 < epoch / 1000000 THEN
    RAISE 'minimumEpoch=% is of an older generation than epoch=%; the server may be an old primary',
      minimum_epoch, epoch USING ERRCODE = 'PG009';
  ELSIF stored_cluster_id IS NULL OR stored_cluster_id = 0 AND caller_cluster_id <> 0 AND epoch > 0 THEN
    RAISE 'the database has no fence of clusterId=%; it may be empty',
      lpad(to_hex(caller_cluster_id), 16, '0') USING ERRCODE = 'PG009';
  END IF;
END $$;
