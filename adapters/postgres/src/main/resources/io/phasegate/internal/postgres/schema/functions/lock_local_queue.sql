-- Returns the queue's time if the cluster's queue store is in this database and accepts the epoch, and
-- otherwise NULL. Like lock_epoch, it makes the next fence, and so each count, wait for the commit.
-- The caller checks that the table serves, and so that its heartbeat is of this run of the server.
-- A database from which the queue has moved keeps its heartbeat, but lacks the later generation.
CREATE OR REPLACE FUNCTION phasegate.lock_local_queue(epoch bigint, caller_cluster_id bigint)
RETURNS timestamptz LANGUAGE plpgsql AS $$
DECLARE
  locked boolean := pg_try_advisory_xact_lock_shared(
    'phasegate.queue_fence'::regclass::oid::integer, (epoch & 2147483647)::integer);
  minimum_epoch bigint := phasegate.get_minimum_epoch('QUEUE');
BEGIN
  -- The divisor is Generations.EPOCHS_PER_GENERATION.
  IF NOT locked OR minimum_epoch > epoch OR minimum_epoch / 1000000 < epoch / 1000000 THEN
    RETURN NULL;
  END IF;
  -- The expression of get_queue_time, whose call would be a second query.
  RETURN (SELECT greatest(statement_timestamp() + clock_offset, queue_time) FROM phasegate.heartbeats
    WHERE store = 'QUEUE' AND cluster_id = caller_cluster_id AND suspension = 'NONE'
      AND run_id <> '' AND run_id = (SELECT run_id FROM phasegate.heartbeats WHERE store = 'TABLE'));
END $$;
