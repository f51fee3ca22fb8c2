-- For a check that must see every commit, also those after the transaction's first statement.
CREATE OR REPLACE FUNCTION phasegate.require_read_committed(operation text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('transaction_isolation') <> 'read committed' THEN
    RAISE '% needs transaction_isolation=read committed, not %',
      operation, current_setting('transaction_isolation');
  END IF;
END $$;
