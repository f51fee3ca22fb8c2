-- A column that only one of the stamps has changes no value that a query could read in both.
CREATE OR REPLACE FUNCTION phasegate.are_stamps_compatible(first jsonb, second jsonb) RETURNS boolean
LANGUAGE sql IMMUTABLE AS $$
  SELECT first || second = second || first
$$;
