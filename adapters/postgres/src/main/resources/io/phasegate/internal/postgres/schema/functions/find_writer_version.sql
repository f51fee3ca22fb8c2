-- Returns the version of a SQL table whose columns the current statement uses, or NULL.
CREATE OR REPLACE FUNCTION phasegate.find_writer_version(format text) RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  entry_prefix text := ' ' || format || '=';
  entries text := ' ' || coalesce(current_setting('phasegate.versions', true), '');
BEGIN
  IF strpos(entries, entry_prefix) = 0 THEN
    entries := phasegate.get_comment_entries();
  END IF;
  IF coalesce(strpos(entries, entry_prefix), 0) = 0 THEN
    entries := concat(' ', current_setting('phasegate.edit_versions', true),
      ' ', current_setting('phasegate.version_comment', true));
  END IF;
  RETURN nullif(split_part(split_part(entries, entry_prefix, 2), ' ', 1), '');
END $$;
