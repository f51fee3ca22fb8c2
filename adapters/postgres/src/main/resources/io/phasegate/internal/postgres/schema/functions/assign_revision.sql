-- The BEFORE trigger of a row that the library does not write. The argument is the format.
CREATE OR REPLACE FUNCTION phasegate.assign_revision() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  state record;
  column_name text;
  inserted_version text := TG_ARGV[0] || '=' || NEW.phasegate_version;
BEGIN
  SELECT write_version, converted_columns INTO state FROM phasegate.formats
  WHERE format = TG_ARGV[0];
  IF NEW.phasegate_version <> state.write_version
      AND NEW.phasegate_version IS DISTINCT FROM OLD.phasegate_version THEN
    RAISE 'WRONG_VERSION: a new row of table=% needs phasegate_version=%, not %',
      TG_TABLE_NAME, state.write_version, NEW.phasegate_version;
  END IF;
  IF NEW.phasegate_version = OLD.phasegate_version
      AND current_setting('phasegate.autocommit_header', true) = 'edit' THEN
    PERFORM phasegate.check_payload_edit(TG_ARGV[0], OLD, NEW);
  END IF;
  -- No count sees an uncommitted row, so check_commit must find its version unchanged.
  IF NEW.phasegate_version IS DISTINCT FROM OLD.phasegate_version THEN
    PERFORM set_config('phasegate.inserted_versions', (inserted_version || array_remove(
      nullif(current_setting('phasegate.inserted_versions', true), '')::text[], inserted_version))::text, true)
    WHERE state.write_version IS NOT NULL;
  END IF;
  FOREACH column_name IN ARRAY state.converted_columns LOOP
    IF to_jsonb(NEW) -> column_name IS DISTINCT FROM to_jsonb(OLD) -> column_name THEN
      RAISE 'only the library can write column=% of table=% until the change of format=% ends',
        column_name, TG_TABLE_NAME, TG_ARGV[0];
    END IF;
  END LOOP;
  NEW.phasegate_revision := phasegate.allocate_revision();
  RETURN NEW;
END $$;
