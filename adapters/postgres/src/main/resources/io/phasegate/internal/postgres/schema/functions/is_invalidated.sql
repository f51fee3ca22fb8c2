-- After the commit: returns whether the coordinator has invalidated every row of the edit.
CREATE OR REPLACE FUNCTION phasegate.is_invalidated(edit_id text) RETURNS boolean LANGUAGE sql AS $$
  SELECT NOT EXISTS (SELECT FROM phasegate.changed_rows WHERE marker_id = edit_id)
$$;
