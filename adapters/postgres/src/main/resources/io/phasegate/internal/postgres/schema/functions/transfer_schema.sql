-- Gives the schema to the role for which the current one is only a login, as in a rotation between two
-- users. The current role then owns neither the database nor an application's table, and its one such
-- parent owns a table or is an ordinary login. The SECURITY DEFINER functions must keep pg_monitor.
CREATE OR REPLACE FUNCTION phasegate.transfer_schema() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  table_owner_ids oid[] := ARRAY(SELECT DISTINCT relowner FROM pg_class
    WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND relnamespace <> 'phasegate'::regnamespace);
  parent_ids oid[] := ARRAY(
    SELECT DISTINCT parent.oid FROM pg_roles login
      JOIN pg_namespace ON nspname = 'phasegate' AND nspowner = login.oid
      JOIN pg_database ON datname = current_database() AND datdba <> login.oid
      JOIN pg_auth_members ON member = login.oid JOIN pg_roles parent ON parent.oid = roleid
    WHERE login.rolname = current_user AND NOT login.rolsuper AND login.oid <> ALL(table_owner_ids)
      AND NOT parent.rolsuper AND pg_has_role(parent.oid, 'USAGE')
      AND (parent.oid = ANY(table_owner_ids) OR parent.rolcanlogin AND NOT parent.rolcreaterole)
      AND has_database_privilege(parent.oid, current_database(), 'CREATE')
      AND pg_has_role(parent.oid, 'pg_monitor', 'USAGE') >= pg_has_role('pg_monitor', 'USAGE'));
BEGIN
  IF cardinality(parent_ids) = 1 THEN
    EXECUTE format('ALTER SCHEMA phasegate OWNER TO %s', parent_ids[1]::regrole);
  END IF;
  PERFORM phasegate.transfer_objects();
EXCEPTION WHEN insufficient_privilege THEN
  RAISE WARNING 'role=% keeps schema=phasegate: %', current_user, SQLERRM;
END $$;
