-- Takes the lock of a partition's receives, unless 16 already hold or await it. Each of those occupies
-- a connection, so a backlog could otherwise take all of a pooler's. A refused receive finds no message.
CREATE OR REPLACE FUNCTION phasegate.await_receive_turn(lock_id bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  FOR slot IN 1..16 LOOP
    IF pg_try_advisory_xact_lock(lock_id # slot) THEN
      PERFORM pg_advisory_xact_lock(lock_id);
      RETURN;
    END IF;
  END LOOP;
  PERFORM set_config('phasegate.receive_refused', 'on', true);
END $$;
