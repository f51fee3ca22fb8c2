CREATE OR REPLACE FUNCTION phasegate.refuse_keyless_replacement(table_id oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'WRONG_VERSION: the transaction deletes and inserts rows of table=%, which has no key by which to keep the values that only another version has',
    table_id::regclass USING ERRCODE = 'PG011',
    HINT = 'Add a primary key, use UPDATE, or commit the DELETE first to discard those values.';
END $$;
