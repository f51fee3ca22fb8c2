-- Returns false if another owner has a valid reservation in the key's slot.
CREATE OR REPLACE FUNCTION phasegate.reserve_key(key_lock_id bigint, caller_id bigint) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  -- The insertion would wait for that owner's commit.
  IF EXISTS (SELECT FROM phasegate.key_reservations WHERE slot = key_lock_id & 1023
      AND owner_id <> caller_id AND phasegate.is_reservation_valid(start_time)) THEN
    RETURN false;
  END IF;
  INSERT INTO phasegate.key_reservations AS stored
  VALUES (key_lock_id & 1023, key_lock_id, caller_id, clock_timestamp())
  ON CONFLICT (slot) DO UPDATE SET lock_id = key_lock_id, owner_id = caller_id, start_time = clock_timestamp()
  WHERE stored.owner_id = caller_id OR NOT phasegate.is_reservation_valid(stored.start_time);
  RETURN FOUND;
END $$;
