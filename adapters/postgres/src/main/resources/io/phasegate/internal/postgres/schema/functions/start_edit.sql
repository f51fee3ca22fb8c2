-- Lets the transaction write enforced tables, and returns the argument of wait_for_invalidation.
-- A later call of the transaction keeps the ID, and its versions precede the earlier ones.
CREATE OR REPLACE FUNCTION phasegate.start_edit(versions text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  PERFORM phasegate.require_read_committed('start_edit');
  IF current_setting('phasegate.autocommit_header', true) = 'edit' THEN
    versions := trim(versions || ' ' || current_setting('phasegate.versions'));
  END IF;
  PERFORM set_config('phasegate.versions', versions, true),
    set_config('phasegate.autocommit_header', 'edit', true);
  IF current_setting('phasegate.commit_check', true) IS DISTINCT FROM 'early' THEN
    PERFORM set_config('phasegate.commit_check', 'pending', true);
  END IF;
  PERFORM phasegate.check_table_versions();
  RETURN set_config('phasegate.marker_id', coalesce(
    nullif(current_setting('phasegate.marker_id', true), ''), phasegate.allocate_revision()::text), true);
END $$;
