-- The hidden values of the rows that open transactions have deleted. Never has a committed row.
-- Its functions use no query, whose predicate locks would fail serializable transactions.
CREATE UNLOGGED TABLE phasegate.deleted_rows (
  transaction_id xid8,
  row_hash bytea,
  column_values text[],
  PRIMARY KEY (transaction_id, row_hash)
);
