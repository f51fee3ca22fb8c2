# Calls after a Spring commit were lost, stalled the pool, or cached an old snapshot

- **Found by** an independent tester (a model), area "spring". Cases: `after-commit-enqueue-lost`,
  `after-commit-enqueue-exhausts-pool`, `after-commit-snapshot-cached`.
- **Symptom.** An acknowledged enqueue or put was never stored; 16 clients stopped the application for 30 s; a replaced row stayed
  in the cache.
- **Cause.** Spring keeps the connection bound after the commit. The completion flag lived in the synchronizations, which Spring
  clears before `afterCompletion`, so a method could join the completed transaction. Where the flag worked, the library ignored
  the bound connection: it waited for a second one, and checked the isolation there.
- **Fix.** The completion is recorded for each `ConnectionHolder`; for a manager that is not a bean, the connection itself reports
  it. A call outside a transaction runs as its own transaction on the held connection (`StandaloneCalls`), after ending the one
  that the callback's SQL started. If that is not possible, a `SqlCache` adds no entry. A connection reserved for the library was
  rejected: it would shrink every pool, and stop one of size 1.
- **Cost.** Such a call blocks also in its asynchronous form, takes three round trips, and enqueues through the outbox. A
  `MessageBatch` still borrows a connection.
- **Test.** `StarterTest.commitsWriteThatJoinsCompletedTransaction`, `needsNoSecondConnectionAfterCommit`,
  `cachesNoRowOfSnapshotThatFollowsCommit`.
