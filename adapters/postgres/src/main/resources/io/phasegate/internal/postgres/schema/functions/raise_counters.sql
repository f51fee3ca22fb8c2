-- Lifts each counter of a store above the values that it had in any lost state.
CREATE OR REPLACE FUNCTION phasegate.raise_counters(store_name text, min_value bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  UPDATE phasegate.heartbeats SET sequence_floor = greatest(sequence_floor, min_value)
  WHERE store = store_name;
  IF store_name = 'TABLE' THEN
    PERFORM phasegate.raise_sequence('phasegate.revisions', min_value);
    PERFORM phasegate.raise_message_counters(min_value);
  ELSE
    PERFORM phasegate.raise_sequence(pg_get_serial_sequence('phasegate.producers', 'id'), min_value);
    PERFORM phasegate.raise_sequence(
      pg_get_serial_sequence('phasegate.messages', 'insertion_index'), min_value);
    UPDATE phasegate.partitions SET last_sequence = greatest(last_sequence, min_value);
  END IF;
END $$;
