-- Fails if the fence is above max_fence. The lock comes before the comparison, so each transaction
-- that passes holds a lock for which the next increase of the fence waits.
-- The second key of a lock has 32 bits, so it wraps around.
CREATE OR REPLACE FUNCTION phasegate.lock_epoch(
  fence regclass, epoch bigint, max_fence bigint, cluster_id bigint DEFAULT 0)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  locked boolean :=
    pg_try_advisory_xact_lock_shared(fence::oid::integer, (epoch & 2147483647)::integer);
  store_name text := CASE fence WHEN 'phasegate.table_fence'::regclass THEN 'TABLE' ELSE 'QUEUE' END;
  unused text := phasegate.check_serving(store_name, cluster_id, epoch);
  minimum_epoch bigint := phasegate.get_minimum_epoch(store_name);
BEGIN
  IF (locked AND minimum_epoch <= max_fence) IS NOT TRUE THEN
    RAISE 'STALE_EPOCH: epoch=% is below minimumEpoch=%', max_fence, minimum_epoch
      USING ERRCODE = 'PG001';
  END IF;
END $$;
