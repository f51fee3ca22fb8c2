# A rolling restart lost cache-only entries, and so did a timeout

Found by an independent tester (a model), area history. Case: `rolling-restart-loses-entries`. K6 came from the documents.

**Symptom.** After deletes of other keys, three restarts that waited for `/ready` lost about 25 of 100,000 entries. An entry also became a miss while one of its two holders was silent.

**Cause.** A replica can lack an acknowledged entry with no fault, because reservations are per slot. Its bound for an absent key is shared too, so once it had
removed other keys it could not say whether it had applied a later write of this one. The copier and the reader then assumed that it had.

**Fix.**

- Each replica sends its removals to its peers, which drop what those replace. A reply for an absent key names the slot's last removal, and each response names the
  removals that its replica has applied. An entry that has outlived them is current (`RemovalRules`). The copier and the client both use this, with no clock.
- Without that proof, a call waits or fails, unless the replica may have evicted the key.
- A restarted replica does not answer for absent keys while a peer is silent, and gives no count while it copies.

| Rejected | Why |
|---|---|
| Reservations per key, or a repair by the writer | A replica that was cut off still lacks the entry |
| Copying the entry despite the bound | It restores a value whose delete one replica missed |
| Sending the removal of an entry that a tombstone replaces | A delete that a majority refuses would take effect twice |

**Cost.** Two small messages for each expired entry or tombstone, in batches; 8 to 20 bytes of heap for each 4 KiB of cache. A restart beside a silent peer
makes absent keys unavailable until that peer answers. Redis has [another proof](redis-restart-before-repair.md).

**Tests.** `CacheReplicaLossTest`: `keepsEntryThatOneReplicaMissedBeforeItRemovedOtherKeysOfItsSlot`, `restoresNoEntryWhoseDeleteOneReplicaMissed`,
`refusesSetThatWouldDropFieldsWhichOnlySilentReplicaHolds`. The random runs and the scenarios now excuse a miss only after two replicas have lost their memory.
