-- Fails unless the transaction has passed the fence, or cannot commit without passing it.
-- Remembers the comment for the deferred triggers of a statement in autocommit mode, which run
-- without a current query.
CREATE OR REPLACE FUNCTION phasegate.check_transaction(table_name text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  epoch bigint := nullif(current_setting('phasegate.epoch', true), '');
  version_comment text;
  unused text;
BEGIN
  IF current_setting('phasegate.commit_check', true) <> '' THEN
    NULL;
  ELSIF epoch IS NOT NULL THEN
    PERFORM phasegate.lock_epoch('phasegate.table_fence', epoch, epoch);
  ELSE
    version_comment := split_part(current_query(), '*/', 1);
    -- The JDBC driver turns {call f()} into one of the two longer forms.
    IF (starts_with(version_comment, '/*phasegate ')
        OR version_comment ~ '^(select [*] from|call) +/[*]phasegate ') IS NOT TRUE THEN
      RAISE 'STALE_EPOCH: table=% is enforced, and the transaction has no phasegate.epoch',
        table_name USING ERRCODE = 'PG001',
        HINT = 'Write through the DataSource of a Phasegate session, or with phasegate sql.';
    END IF;
    unused := set_config('phasegate.commit_check', 'pending', true);
    unused := set_config('phasegate.version_comment', version_comment, true);
    unused := set_config('phasegate.autocommit_header', split_part(version_comment, '@', 2), true);
    -- The wrapper sees neither that a function writes, nor whether it has changed a row.
    IF substr(current_query(), length(version_comment) + 3, 100) !~* '^\s*(insert|update|delete|merge)' THEN
      unused := phasegate.require_standby_wait();
    END IF;
  END IF;
END $$;
