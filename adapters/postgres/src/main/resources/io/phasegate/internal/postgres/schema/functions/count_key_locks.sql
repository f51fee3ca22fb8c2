-- Key locks last until the commit, and a full lock table fails every client of the server. So after
-- each 64 locks, a transaction checks that the table is within its guaranteed size.
CREATE OR REPLACE FUNCTION phasegate.count_key_locks(added_count integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  previous_count integer := coalesce(nullif(current_setting('phasegate.key_lock_count', true), ''), '0');
  max_lock_count bigint;
BEGIN
  IF (previous_count + added_count - 1) / 64 > (previous_count - 1) / 64 THEN
    max_lock_count := current_setting('max_locks_per_transaction')::bigint
      * current_setting('max_connections')::bigint;
    IF (SELECT count(*) FROM pg_locks WHERE NOT fastpath AND mode <> 'SIReadLock') >= max_lock_count THEN
      RAISE 'the transaction has keyLockCount=%, and the server has reached maxLockCount=%; commit more often, use larger batches, or raise max_locks_per_transaction',
        previous_count, max_lock_count USING ERRCODE = 'program_limit_exceeded';
    END IF;
  END IF;
  PERFORM set_config('phasegate.key_lock_count', (previous_count + added_count)::text, true);
END $$;
