-- Returns the marker_id of the rows that are recorded without a notice, or NULL if none will be.
CREATE OR REPLACE FUNCTION phasegate.start_early_recording() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  constraint_names text;
  label text;
BEGIN
  IF current_setting('transaction_read_only')::boolean
      AND current_setting('phasegate.commit_check', true) IS DISTINCT FROM 'early' THEN
    RETURN NULL;
  END IF;
  SELECT string_agg(DISTINCT format('%s.%I', connamespace::regnamespace, conname), ', ')
  INTO constraint_names FROM pg_constraint
  WHERE contype = 't' AND conname IN ('phasegate_write', 'phasegate_delete')
    AND has_schema_privilege(connamespace, 'USAGE');
  IF constraint_names IS NULL THEN
    RETURN CASE current_setting('phasegate.commit_check', true) WHEN 'early' THEN current_setting('phasegate.marker_id') END;
  END IF;
  IF current_setting('phasegate.commit_check', true) IS DISTINCT FROM 'early' THEN
    INSERT INTO phasegate.commit_guards VALUES (pg_current_xact_id());
    DELETE FROM phasegate.commit_guards WHERE transaction_id = pg_current_xact_id();
    PERFORM set_config('phasegate.commit_check', 'early', true);
  END IF;
  label := set_config('phasegate.marker_id', coalesce(
    nullif(current_setting('phasegate.marker_id', true), ''), phasegate.allocate_revision()::text), true);
  -- SET CONSTRAINTS ALL DEFERRED can have undone an earlier call.
  EXECUTE format('SET CONSTRAINTS %s IMMEDIATE', constraint_names);
  RETURN label;
END $$;
