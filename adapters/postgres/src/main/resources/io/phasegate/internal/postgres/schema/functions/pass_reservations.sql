-- Ends the caller's reservations of conditional_lock_ids with its commit, and waits for the end of the other
-- reservations of lock_ids. It does not wait for a later one, so a commit is delayed by at most 250 ms.
CREATE OR REPLACE FUNCTION phasegate.pass_reservations(lock_ids bigint[], conditional_lock_ids bigint[], caller_id bigint)
RETURNS void LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  reservation phasegate.key_reservations;
BEGIN
  FOR reservation IN SELECT stored.* FROM unnest(lock_ids) id JOIN phasegate.key_reservations stored
    ON slot = id & 1023 AND lock_id = id WHERE phasegate.is_reservation_valid(start_time) ORDER BY slot
  LOOP
    IF reservation.owner_id = caller_id AND reservation.lock_id = ANY (conditional_lock_ids) THEN
      UPDATE phasegate.key_reservations SET start_time = '-infinity'
      WHERE slot = reservation.slot AND start_time = reservation.start_time;
    ELSE
      WHILE phasegate.is_reservation_valid(reservation.start_time) AND EXISTS (SELECT FROM phasegate.key_reservations
        WHERE slot = reservation.slot AND start_time = reservation.start_time)
      LOOP
        PERFORM pg_sleep(0.001);
      END LOOP;
    END IF;
  END LOOP;
END $$;
