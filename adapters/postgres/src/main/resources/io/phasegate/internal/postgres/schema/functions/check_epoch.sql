-- The fence of an application's own transactions, which is checked once, before the commit.
-- The setting phasegate.commit_check is 'pending' from the first write, and 'passed' after the check.
-- Takes no lock, so a transaction that passes still needs check_commit.
CREATE OR REPLACE FUNCTION phasegate.check_epoch(epoch bigint, cluster_id bigint) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  minimum_epoch bigint := phasegate.get_minimum_epoch('TABLE');
  unused text;
BEGIN
  -- Unlike PERFORM, an assignment starts no executor.
  unused := phasegate.check_server();
  unused := phasegate.check_serving('TABLE', cluster_id, epoch);
  IF (minimum_epoch <= epoch) IS NOT TRUE THEN
    RAISE 'STALE_EPOCH: epoch=% is below minimumEpoch=%', epoch, minimum_epoch
      USING ERRCODE = 'PG001';
  END IF;
END $$;
