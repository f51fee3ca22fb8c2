-- Copies the stages into a function's body. A role without access to the schema can read that in
-- pg_proc, and every dump has it. The lock makes the query see every earlier writer.
CREATE OR REPLACE FUNCTION phasegate.publish_column_changes() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock(hashtextextended('phasegate.list_column_changes', 0));
  EXECUTE format('CREATE OR REPLACE FUNCTION phasegate.list_column_changes() RETURNS json LANGUAGE sql AS %L',
    format('SELECT %L::json', (SELECT coalesce(json_agg(changes), '[]')
      FROM (SELECT format, version, start_epoch, stage FROM phasegate.column_changes) changes)));
END $$;
