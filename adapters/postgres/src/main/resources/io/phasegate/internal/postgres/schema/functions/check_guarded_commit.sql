CREATE OR REPLACE FUNCTION phasegate.check_guarded_commit() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('phasegate.commit_check') <> 'passed'
      AND current_setting('phasegate.change_id', true) <> '' THEN
    PERFORM phasegate.check_autocommit();
  END IF;
  RETURN NULL;
END $$;
