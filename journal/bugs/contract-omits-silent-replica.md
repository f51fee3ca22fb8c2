# A contract omitted a silent cache replica

K7, from the documents.

**Symptom.** A replica that was paused through a contract kept only unreadable entries. An entry that one other replica lacked was then a miss.

**Cause.** The proof of zero records stopped waiting after 13 s of silence, or after any eviction.

**Fix.** It waits for each replica that may still have its memory: a silent one, or one that was evicted as paused. A crash, a clean stop or `phasegate evict` ends the wait.
It does not wait if the other replicas of the group have no cache-only entry of the format, because a majority holds each acknowledged one.

**Cost.** A paused cache node stalls the contract of a format with cache-only entries. `status` names it.

**Test.** `CacheReplicaLossTest.contractWaitsForPausedReplicaUntilItResumesOrOperatorEvictsIt`.
