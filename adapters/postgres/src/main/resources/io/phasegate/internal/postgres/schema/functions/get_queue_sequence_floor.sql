CREATE OR REPLACE FUNCTION phasegate.get_queue_sequence_floor() RETURNS bigint LANGUAGE sql STABLE AS $$
  SELECT sequence_floor FROM phasegate.heartbeats WHERE store = 'QUEUE'
$$;
