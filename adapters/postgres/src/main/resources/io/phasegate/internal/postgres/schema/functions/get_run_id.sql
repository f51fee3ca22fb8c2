-- Also differs on another server, and after a restart.
CREATE OR REPLACE FUNCTION phasegate.get_run_id() RETURNS text LANGUAGE sql STABLE AS $$
  SELECT extract(epoch FROM pg_postmaster_start_time())::text || '/' || phasegate.get_copy_id()
$$;
