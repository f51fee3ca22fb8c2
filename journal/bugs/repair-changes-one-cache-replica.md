# A repair changed one cache replica

Found by an independent tester (a model), area operator. Case: `repair-changes-one-cache-replica`.

**Symptom.** After the repair of one ID of a cache-only entry, reads still failed, depending on the replica.

**Cause.** Each replica's copy has its own ID, and the repair went only to that replica.

**Fix.** A repair or discard also goes to the other replicas of the group. One that misses it keeps its own quarantine entry.

**Cost.** Two more requests.

**Test.** `QuarantineRestoreTest.repairOfCacheEntryReachesEveryReplica`.
