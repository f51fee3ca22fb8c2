# A joined batch of over 64 rows blocked every other write of its format

- **Found by** a review of the documents. It has no case.
- **Symptom.** Writes of other keys timed out until a long import committed.
- **Cause.** An advisory lock for each key would exhaust the server's lock table, so the batch locked the format.
- **Fix.** The batch inserts and deletes its keys in the unlogged table `key_locks`, whose unique index blocks others until the
  commit. It holds an advisory lock for its format, and a writer that cannot share that lock uses the table too.
- **Rejected.** Key locks up to a budget and then the format's lock: the upgrade deadlocks with a transaction that waits for one
  of the keys.
- **Cost.** One more advisory lock in each write, and a row in `key_locks` for each key during such a transaction. Two of them on
  one format still run one after the other.
- **Test.** `SqlTransactionTest.blocksNoOtherKeyAfterLargeJoinedBatch`, `locksAbsentKeyOfLargeJoinedBatchUntilCommit`.
