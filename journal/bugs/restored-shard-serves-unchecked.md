# A shard whose replicas were all restored answered before any check

K1; an independent tester (a model) wrote the case `restored-table-serves-during-outage`, area procedures.

**Symptom.** During a coordinator outage, a restored table repeated revisions and accepted a contracted version.

**Cause.** Its disks equal those of a restart, and only the coordinator's poll could tell.

**Fix.** Each replica starts unconfirmed, and becomes confirmed by any Raft message of a confirmed peer. So only a restart of all replicas leaves a shard unconfirmed.
It then serves nothing until the coordinator has compared its position. Copied directories begin a recovery without that; see [the full restore](full-restore-starts-no-generation.md).

The case waits for a readable table without restarting the coordinator, so it now ends with a set-up error. The cause is that assumption of the case: the shard refuses with `all replicas of the shard have restarted`, and gives no wrong answer. To pass it, the shard would have to serve without the coordinator.
It would need the latest fence, an unused generation, and new cache keys in every process. Only the coordinator's log has the first two: the cache forgets its fence in a restart, and two restored shards would choose alike.

**Cost.** A shard whose replicas all restart is unavailable until the coordinator's next poll, and for the rest of a coordinator outage. That includes each restart of a shard with one replica.

While the shard waits, the cache returns rows that the restore lost. That is no stale read: each is the last acknowledged write, the shard answers and accepts nothing, and the cache gets new keys before it does.
So for every caller the restore takes effect at one moment. A cache could know earlier only by asking the table on each read.

**Tests.** `RecoveryTest`: `storeWhoseReplicasAreAllRestoredServesNothingUntilTheCoordinatorHasCheckedIt`, `rollingRestartNeedsNoCoordinator`, `cacheReturnsNoLostRowOnceRestoredTableAnswers`.
