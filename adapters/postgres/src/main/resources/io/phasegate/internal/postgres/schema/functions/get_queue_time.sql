-- Unlike statement_timestamp(), it continues when the server's clock is set back.
CREATE OR REPLACE FUNCTION phasegate.get_queue_time() RETURNS timestamptz LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT greatest(statement_timestamp() + clock_offset, queue_time) FROM phasegate.heartbeats
    WHERE store = 'QUEUE');
END $$;
