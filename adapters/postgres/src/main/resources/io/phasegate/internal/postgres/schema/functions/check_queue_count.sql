-- Fails unless the queue is in use, or fewer than max_count others are.
CREATE OR REPLACE FUNCTION phasegate.check_queue_count(format_name text, queue_name text, max_count integer)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  queue_count bigint;
  is_counted boolean;
BEGIN
  PERFORM pg_advisory_xact_lock(hashtext('phasegate.queue_count'));
  SELECT count(*), bool_or(format = format_name AND queue = queue_name) INTO queue_count, is_counted
  FROM phasegate.partitions p
  WHERE removed_at_sequence IS DISTINCT FROM last_sequence OR EXISTS (SELECT FROM phasegate.messages
    WHERE format = p.format AND queue = p.queue AND ready_at IS NOT NULL AND requirement = '');
  IF queue_count >= max_count AND NOT is_counted THEN
    RAISE 'queueCount=% exceeds the limit of %', queue_count + 1, max_count
      USING ERRCODE = 'program_limit_exceeded';
  END IF;
END $$;
