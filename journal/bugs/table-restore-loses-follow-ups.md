# Restoring the table, and later the queue, lost the backup's follow-ups

Found by an independent tester (a model), area storage. Case: `table-then-queue-restore-loses-follow-ups`.

**Symptom.** 5 steps had their effect, and 0 of their 5 follow-ups arrived.

**Cause.** The restored table relayed its outbox to the running queue and deleted it. The restore of the queue then erased those messages.

**Fix.** After a table's recovery, the entries from before it stay in the outbox until an application with their format starts (`OutboxRetention`). The relay repeats them every 10 s, and once more before it deletes them.
The queue discards an entry that it has accepted, so only a restored queue gains a message. The built-in and the PostgreSQL table share this code, and no stored format changes.

**Limit**, which the built-in stores avoid by [waiting for each other](../unfinished-restores.md). If an application with that format runs between the restores, the entries are deleted as before. Retaining them regardless trades the loss for a duplicate: the application can run a follow-up's steps, the restored queue gives the
repeated entry another sequence, and markers are keyed by sequence. `runsStepOfFollowUpOnceIfApplicationHandlesItBetweenTheRestores` fails with that variant. A fix needs markers by message ID that outlive the settlement, which is another stored format.

**Cost.** Until such an application starts, the retained entries count as records of the table, and each costs one write of the queue every 10 s.

**Not changed.** If the queue is restored first, and the table's lost state relays a follow-up meanwhile, the step sends it again. That is the documented outcome of restoring the table alone, as is the loss of steps when only some table shards are recovered.

**Tests.** `EarlierGenerationTest`: `deliversFollowUpOfBackupWhoseTableIsRestoredFirst`, `retainsFollowUpOfBackupThroughRestartOfCoordinator`, `deliversFollowUpOfBackupWhoseTableIsRestoredFirstWhileApplicationRuns`.
