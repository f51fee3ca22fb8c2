CREATE OR REPLACE FUNCTION phasegate.check_payload_edit(format_name text, old_row anyelement, new_row anyelement) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  payload_column text;
  edit_version integer;
  is_changed boolean;
BEGIN
  SELECT definition::jsonb #>> '{mapping,payloadColumn}', coalesce(phasegate.find_writer_version(format_name),
    CASE current_setting('phasegate.assumes_write_version', true) WHEN 'on' THEN write_version END,
    (definition::jsonb #>> '{mapping,baselineVersion}')::integer)
  INTO payload_column, edit_version FROM phasegate.formats WHERE format = format_name;
  IF payload_column IS NULL OR new_row.phasegate_version = edit_version THEN
    RETURN;
  END IF;
  EXECUTE format('SELECT ($1).%1$I::text COLLATE "C" IS DISTINCT FROM ($2).%1$I::text', payload_column)
  INTO is_changed USING old_row, new_row;
  IF is_changed THEN
    RAISE 'WRONG_VERSION: a row of format=% has version=%, but the edit writes a payload of version=%',
      format_name, new_row.phasegate_version, edit_version
      USING HINT = 'Pass FORMAT=VERSION to start_edit or --table-version, and select rows by phasegate_version.';
  END IF;
END $$;
