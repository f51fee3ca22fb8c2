CREATE OR REPLACE FUNCTION phasegate.start_library_call() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('phasegate.saved_settings',
    array_agg(coalesce(current_setting(name, true), '') ORDER BY ordinality)::text, true)
  FROM unnest(phasegate.list_call_settings()) WITH ORDINALITY settings(name);
  IF current_setting('phasegate.commit_check', true) IS DISTINCT FROM 'early' THEN
    PERFORM set_config('phasegate.commit_check', 'pending', true);
  END IF;
END $$;
