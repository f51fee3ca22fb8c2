-- For an operator: the coordinator then resumes the database, whatever it has lost.
-- The value of checked_generation is Heartbeat.Succession.ACCEPTED_GENERATION.
CREATE OR REPLACE FUNCTION phasegate.accept_data_loss() RETURNS void LANGUAGE sql AS $$
  UPDATE phasegate.heartbeats SET suspension = 'DATA_LOSS', heartbeat_count = heartbeat_count + 1,
    recovery_id = 1 + (random() * 2 ^ 52)::bigint, checked_generation = 9223372036854775807,
    former_server_may_run = true
$$;
