-- Remembers the versions of start_edit, because a function can set and clear phasegate.versions.
CREATE OR REPLACE FUNCTION phasegate.check_table_versions() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  versions text[] := array_remove(string_to_array(set_config('phasegate.edit_versions',
    concat_ws(' ', current_setting('phasegate.versions'), current_setting('phasegate.edit_versions', true)),
    true), ' '), '');
  admitted text[] := (SELECT admitted_versions FROM phasegate.control WHERE store = 'TABLE');
BEGIN
  IF (versions <@ admitted) IS NOT TRUE THEN
    RAISE 'NOT_ADMITTED: versions=% are not all in admittedVersions=%',
      ARRAY(SELECT DISTINCT unnest(versions) ORDER BY 1), admitted
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;
END $$;
