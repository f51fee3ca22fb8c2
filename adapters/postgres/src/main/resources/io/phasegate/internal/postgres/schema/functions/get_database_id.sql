-- Equal on all physical copies of the database.
CREATE OR REPLACE FUNCTION phasegate.get_database_id() RETURNS text LANGUAGE sql AS $$
  SELECT system_identifier || '/' || phasegate.get_copy_id() FROM pg_control_system()
$$;
