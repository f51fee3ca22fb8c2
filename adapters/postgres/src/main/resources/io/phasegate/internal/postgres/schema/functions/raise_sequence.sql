CREATE OR REPLACE FUNCTION phasegate.raise_sequence(sequence_id regclass, min_value bigint) RETURNS void
LANGUAGE sql AS $$
  SELECT setval(sequence_id, greatest(nextval(sequence_id), min_value))
$$;
