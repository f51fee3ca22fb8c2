-- Also false once the server's clock has been set back.
CREATE OR REPLACE FUNCTION phasegate.is_reservation_valid(start_time timestamptz) RETURNS boolean LANGUAGE sql AS $$
  SELECT clock_timestamp() BETWEEN start_time AND start_time + interval '250 milliseconds'
$$;
