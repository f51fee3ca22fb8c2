CREATE OR REPLACE FUNCTION phasegate.advance_queue_time() RETURNS void LANGUAGE sql AS $$
  UPDATE phasegate.heartbeats SET queue_time = greatest(now() + clock_offset, queue_time),
    -- In seconds, because the length of a day depends on the session's time zone.
    clock_offset = make_interval(secs =>
      extract(epoch FROM greatest(now() + clock_offset, queue_time) - now()))
  WHERE store = 'QUEUE'
$$;
