# A joined write committed under a state that had changed

- **Found by** an independent tester (a model), area "spring". Cases: `joined-write-after-rollback`,
  `joined-write-misses-new-binding`.
- **Symptom.** A row committed in a version that had been rolled back; a failed invalidation was never replayed for a new binding.
- **Cause.** The transaction kept only the state of a row's first write, and stored the cache keys of the write's epoch.
- **Fix.** It keeps the state of every write. If the rows have other cache keys at the commit, it stores those as a pending
  invalidation. Rewriting the rows for that was rejected: it fires triggers again, and misses deleted rows.
- **Cost.** One round trip for each 1,000 keys, if the bindings changed.
- **Test.** `SqlTransactionTest.rewritesRowOfTransactionThatSpansChangeAndRollback`,
  `recordsInvalidationForBindingThatFollowsJoinedWrite`.
