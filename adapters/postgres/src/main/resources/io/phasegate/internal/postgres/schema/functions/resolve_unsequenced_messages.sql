-- For an operator: lets a restored queue resume although it has messages of release 0.1.0.
CREATE OR REPLACE FUNCTION phasegate.resolve_unsequenced_messages(action text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF (action IN ('deliver', 'dead_letter')) IS NOT TRUE THEN
    RAISE 'action=% is neither deliver nor dead_letter', action USING ERRCODE = 'invalid_parameter_value';
  END IF;
  UPDATE phasegate.heartbeats SET unsequenced_message_action = action WHERE store = 'QUEUE' AND suspension <> 'NONE';
  IF NOT FOUND THEN
    RAISE 'the queue in database=% is not suspended', current_database()
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;
END $$;
