-- The row trigger of a table that is not yet enforced. A write without the library gets a new
-- revision, so that a conditional write of the library notices it.
CREATE OR REPLACE FUNCTION phasegate.track_baseline_write() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NEW.phasegate_version <> TG_ARGV[0]::integer THEN
    RAISE 'table=% accepts only baselineVersion=% before phasegate enforce, not version=%',
      TG_TABLE_NAME, TG_ARGV[0], NEW.phasegate_version
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;
  IF coalesce(current_setting('phasegate.epoch', true), '') = '' THEN
    NEW.phasegate_revision := phasegate.allocate_revision();
  END IF;
  RETURN NEW;
END $$;
