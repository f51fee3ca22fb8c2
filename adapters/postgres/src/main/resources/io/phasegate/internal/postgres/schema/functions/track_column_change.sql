CREATE OR REPLACE FUNCTION phasegate.track_column_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM phasegate.publish_column_changes();
  RETURN NULL;
END $$;
