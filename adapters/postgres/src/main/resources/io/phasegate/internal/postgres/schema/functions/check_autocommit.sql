-- In autocommit mode no statement precedes the commit, so the comment has EPOCH:CLUSTER_ID.
CREATE OR REPLACE FUNCTION phasegate.check_autocommit() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  header text := coalesce(current_setting('phasegate.autocommit_header', true), '');
  fence_epoch bigint;
BEGIN
  IF header = '' THEN
    RAISE 'the deferred triggers of an enforced table ran before the fence check'
      USING ERRCODE = 'invalid_transaction_termination',
      HINT = 'Commit through the wrapped connection, and name the constraints in SET CONSTRAINTS.';
  ELSIF header = 'edit' THEN
    SELECT last_value INTO fence_epoch FROM phasegate.table_fence;
    PERFORM phasegate.check_commit(
      fence_epoch, 0, '', ARRAY(SELECT format || '=' || write_version FROM phasegate.formats));
  ELSE
    PERFORM phasegate.check_commit(
      split_part(header, ':', 1)::bigint, split_part(header, ':', 2)::bigint, '', NULL);
  END IF;
END $$;
