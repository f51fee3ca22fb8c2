CREATE OR REPLACE FUNCTION phasegate.finish_library_call() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config(name, value, true)
  FROM unnest(phasegate.list_call_settings(), current_setting('phasegate.saved_settings')::text[])
    settings(name, value);
END $$;
