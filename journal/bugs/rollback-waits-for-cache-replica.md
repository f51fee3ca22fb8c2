# A rollback waited for ever for one cache replica

An independent tester (a model) found it: `rollback-waits-for-cache-replica`.

**Symptom.** With one cache replica cut off and cache-only entries of the format, a change stayed `ROLLING_BACK`, and the previous build was refused.

**Cause.** The [rule for contracts](contract-omits-silent-replica.md), which waits for each replica that may have its memory, also applied to a rollback's count.

**Fix.** The count of a version above the write version waits only for the 13 s that the manual promises. The silent replica takes the conversions from its peers when it returns, as an evicted one does.
A replica that still awaits copies gives no count, so the two others must both be complete. It holds once the coordinator's leader runs 0.5.0.

**Cost.** Until it has those conversions, the silent replica is no copy of the entries that were in the removed version. The alternative, to correct the manual, would have made every rollback under a partition wait for an operator.

**Test.** `CacheRepairTest.rollbackEndsWithoutASilentReplica`.
