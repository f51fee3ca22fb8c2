# A large commit blocked a Redis failover

Found by an independent tester (a model). Case: `large-commit-delays-vacancy`.

**How it showed.** A primary crashed while another process committed an `UPDATE` of two million rows. A `put` was `Unknown` after 15 s, and writes resumed only when that commit ended.

**Cause.** PostgreSQL's fence has two parts: it refuses new transactions of earlier epochs, and then waits for the running ones. The 2.2 s of a seal began only after both, although a lease is renewed only by a new transaction.

**Fix.** `FencedStore.getEnforcedEpoch` reports the first part once its commit is durable, and the wait for leases starts from there. The running commit is harmless, because the next grant is still installed only after it. Three related changes:

- A vacancy lasts until its own fence is complete. A grant that waits for its installation accepts invalidations, but refuses the `get` and `delete` that a vacancy answers.
- A handover had the same wait, during which cache-only calls failed. It now needs only the fence of the grant whose entries it keeps: the former primary refuses every writer that still has that grant.
- The seal's and the vacancy's fences would both repeat their wait, on the store's two threads for control calls, and delay its heartbeats. A superseded fence now ends at its next lock timeout.

**Rejected.** A refused `checkFence` at the former epoch is no proof. The client library computes that refusal from the catalog, which is stored before the sequence rises, and a `setval` is visible before it is durable.
A separate call that only refuses would need a third thread, and race with the fence for the control row.

**Wrong guess.** An uninstalled grant was first thought to block row writes. It does not, because an invalidation runs under the replication ID alone.

**Cost.** No further round trip. If the successor is ready at once, its grant comes one fence later than before, which cache-only sets wait for.

**Open.** After a crash, a cache-only `set` still waits for the commit, and fails after 15 s. So do `get` and `delete` if the commit began in the vacancy and outlasts it. That commit's writer may acknowledge without an invalidation, so no row may be cached before it ends,
and the script of release 0.4.0 has no state that accepts sets but no fills. `PrimaryGrantTest.acceptsCacheOnlySetsDuringLargeCommit` is expected to fail.

**Tests.** `PrimaryGrantTest` (the three others with `LargeCommit`) and `RunningCommitTest.enforcesEpochsDuringCommitAndEndsSupersededFence`. In `PrimaryGrantModel` the timer may now start before any shard has drained,
and a handover is installed after the kept grant's fence. It has no counterexample, and has one without that fence. In one local run of the case, the write took 2.6 s while the commit still ran.
