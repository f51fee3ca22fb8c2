# An outage of the synchronous standby used up the server's connections

Found by an independent tester (a model) of the area "clients". Cases: `standby-outage-exhausts-connections`.

**How it showed.** After 90 s no client could connect, even to read.

**Cause.** A call closed its socket after 30 s, and the pool opened another. A backend that waits for a standby does not
notice that.

**Fix.** A store remembers those backends. While one waits, its transactions are read-only, so a write is refused and
starts no further wait.

**Rejected.** Cancelling the wait: it shows a commit that a failover can undo.

**Cost.** One more round trip for each call in that state.

**Tests.** `ConnectionSafetyTest.refusesWritesButNoReadWhileAbandonedCommitWaitsForStandby`.
