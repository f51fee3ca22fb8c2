# A cache-only entry is lost with the memory of two replicas (open)

- **Found by** a model's review of the manual (X14). The [other causes](rolling-restart-loses-entries.md) are fixed.
- **Symptom.** Two of three replicas restart together. The entry is a miss although the third holds it, and a later `set` starts without the other build's fields.
- **Why no fix is possible.** The two may have acknowledged a later `set` or `delete` that the third missed. All three then have the same memory as if there had been none, so returning the entry would return a replaced value
  (`CacheReplicaLossTest.doesNotReturnReplacedEntryWhenItsSuccessorIsLostInRestart`). Waiting for all three replicas in each write would stop the cache with one of them (P8).
  The same holds if one replica restarts, and another has evicted an entry of the key's hash slot: bounded memory cannot record which.
- **No bug.** A full cache evicts. An entry that must survive belongs in the table.
- **Test.** `CacheMemoryLossTest` is expected to fail.
