-- Runs during the commit, so it also sees the writes of the application's deferred triggers.
-- ChangedRowNotices reads the notices.
CREATE OR REPLACE FUNCTION phasegate.record_change(format_name text, row_key text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  max_notice_count CONSTANT bigint := 100;
  change_id text := nullif(current_setting('phasegate.change_id', true), '');
  row_count bigint := 0;
BEGIN
  IF current_setting('phasegate.commit_check', true) = 'pending' THEN
    PERFORM phasegate.check_autocommit();
  ELSIF strpos(nullif(current_setting('phasegate.cached_formats', true), ''),
      ' ' || format_name || ' ') = 0 THEN
    RETURN;
  ELSIF coalesce(current_setting('phasegate.commit_check', true), '') = ''
      AND current_setting('application_name') NOT LIKE '%(phasegate)' THEN
    -- Plain SQL with phasegate.epoch. Only a table with a cache binding has a stamp.
    IF EXISTS (SELECT FROM phasegate.table_stamps WHERE format = format_name) THEN
      RAISE 'the rows of format=% are cached, and a write with phasegate.epoch would not wait for their invalidation', format_name
        USING ERRCODE = 'object_not_in_prerequisite_state',
        HINT = 'Use phasegate sql, or phasegate.start_edit and phasegate.wait_for_invalidation.';
    END IF;
  END IF;
  IF change_id IS NULL THEN
    change_id := set_config('phasegate.change_id', phasegate.allocate_revision()::text, true);
  ELSE
    row_count := current_setting('phasegate.changed_row_count');
  END IF;
  row_count := set_config('phasegate.changed_row_count', (row_count + 1)::text, true);
  IF current_setting('phasegate.commit_check', true) = 'passed' THEN
    IF row_count <= max_notice_count THEN
      RAISE INFO '% % %', change_id, format_name, row_key USING ERRCODE = 'PG100';
    ELSIF row_count = max_notice_count + 1 THEN
      -- Unlike the ID, the label stays when the coordinator splits a large transaction.
      RAISE INFO '%', set_config('phasegate.marker_id',
        coalesce(nullif(current_setting('phasegate.marker_id', true), ''), change_id), true)
        USING ERRCODE = 'PG101';
    END IF;
  END IF;
  -- The invalidation takes longer with each row, and should precede the transaction's messages.
  -- They are postponed whenever row_count has doubled.
  IF row_count >= 128 AND row_count & (row_count - 1) = 0
      AND current_setting('phasegate.direct_sequences', true) <> ''
      AND has_table_privilege('phasegate.messages', 'UPDATE') THEN
    UPDATE phasegate.messages SET ready_at = ready_at + row_count * interval '0.2 milliseconds'
    WHERE producer_id = ~128 AND producer_sequence = ANY (current_setting('phasegate.direct_sequences')::bigint[]);
  END IF;
  INSERT INTO phasegate.changed_rows VALUES (change_id::bigint, row_count, format_name, row_key);
END $$;
