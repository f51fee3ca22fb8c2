-- Lifts the sequences that add_messages assigns above min_value, and keeps the writers 2^40 apart.
CREATE OR REPLACE FUNCTION phasegate.raise_message_counters(min_value bigint) RETURNS void
LANGUAGE sql AS $$
  UPDATE phasegate.outbox_counter SET last_sequence = greatest(last_sequence, min_value + (id::bigint << 40));
  SELECT phasegate.raise_sequence('phasegate.direct_message_sequence', min_value)
$$;
