-- Returns the ID of a writer that no other transaction uses, and locks it until the commit.
CREATE OR REPLACE FUNCTION phasegate.lock_outbox_writer() RETURNS integer LANGUAGE plpgsql AS $$
BEGIN
  RETURN coalesce(
    (SELECT id FROM phasegate.outbox_counter ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED),
    (SELECT id FROM phasegate.outbox_counter WHERE id = pg_backend_pid() % 128 FOR UPDATE));
END $$;
