-- Differs in a copy of the database on the same server.
CREATE OR REPLACE FUNCTION phasegate.get_copy_id() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT oid FROM pg_database WHERE datname = current_database())
    || '/' || 'phasegate.heartbeats'::regclass::oid;
END $$;
