-- Makes lastval() return former_value, which is an earlier result of find_last_value.
CREATE OR REPLACE FUNCTION phasegate.restore_last_value(former_value bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  unused bigint;
BEGIN
  -- A restore with --no-privileges omits the grant.
  IF former_value IS NOT NULL AND has_sequence_privilege('phasegate.last_values', 'UPDATE') THEN
    -- Only nextval selects the sequence of lastval(). setval then replaces this session's value.
    unused := nextval('phasegate.last_values');
    unused := setval('phasegate.last_values', former_value);
  ELSIF current_setting('phasegate.has_discarded_sequences', true) = 'on' THEN
    DISCARD SEQUENCES;
  END IF;
END $$;
