-- The last step of an edit, after its commit. Its return acknowledges the edit.
-- The checks refuse each session that might not see the edit's rows, and so would return too early.
CREATE OR REPLACE FUNCTION phasegate.wait_for_invalidation(edit_id text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM phasegate.require_read_committed('wait_for_invalidation');
  IF coalesce(edit_id, '') !~ '^[0-9]+$' THEN
    RAISE 'edit_id=% is not a result of start_edit', quote_nullable(edit_id) USING ERRCODE = 'invalid_parameter_value';
  ELSIF pg_is_in_recovery() THEN
    RAISE 'edit_id=% may not have reached this standby; call wait_for_invalidation on the primary', edit_id
      USING ERRCODE = 'object_not_in_prerequisite_state';
  ELSIF edit_id = current_setting('phasegate.marker_id', true) THEN
    RAISE 'edit_id=% is not committed; call wait_for_invalidation after COMMIT', edit_id
      USING ERRCODE = 'active_sql_transaction';
  END IF;
  WHILE NOT phasegate.is_invalidated(edit_id) LOOP
    PERFORM pg_sleep(0.02);
  END LOOP;
  -- The edit can have changed no row, or its own wait can have been cancelled.
  PERFORM phasegate.require_standby_wait();
END $$;
