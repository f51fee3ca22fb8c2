-- Gives the objects that the current role has created in the schema to the schema's owner, if it
-- inherits from that owner. The owner's other logins can then use, replace and drop them.
CREATE OR REPLACE FUNCTION phasegate.transfer_objects() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  owner_id oid := (SELECT nspowner FROM pg_namespace WHERE nspname = 'phasegate');
  creator_id oid := (SELECT oid FROM pg_roles WHERE rolname = current_user AND NOT rolsuper);
  object_name text;
BEGIN
  IF creator_id <> owner_id AND pg_has_role(owner_id, 'USAGE') THEN
    -- The sequence of an identity column moves only with its table.
    FOR object_name IN
      (SELECT 'TABLE ' || oid::regclass FROM pg_class WHERE relnamespace = 'phasegate'::regnamespace
        AND relowner = creator_id AND relkind IN ('r', 'p', 'v', 'S') ORDER BY relkind = 'S')
      UNION ALL SELECT 'ROUTINE ' || oid::regprocedure FROM pg_proc
        WHERE pronamespace = 'phasegate'::regnamespace AND proowner = creator_id
    LOOP
      EXECUTE format('ALTER %s OWNER TO %s', object_name, owner_id::regrole);
    END LOOP;
  END IF;
EXCEPTION WHEN insufficient_privilege THEN
  RAISE WARNING 'role=% keeps its objects in schema=phasegate: %', current_user, SQLERRM;
END $$;
