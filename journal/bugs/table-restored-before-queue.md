# Restoring the table, and later the queue, dropped the restored messages

Found by an independent tester (a model), area history. Case: `table-then-queue-restore-drops-messages`.

**Cause.** Between the restores, the running queue reported the messages as settled to the table, which had lost their steps. The restored messages were then acknowledged as duplicates.

**Fix.** A recovered table shard stores the first reading of each partition as *retained* ranges too, and keeps their markers. A delivery of a recovered queue makes its retained message unsettled again,
so exactly the steps without a marker run, and the markers then go as usual. The built-in and the PostgreSQL table do this. A queue in the table's own database needs none.

| Rejected by reasoning | Why |
|---|---|
| Ignore the settled ranges after a queue's recovery | Their markers are gone, so steps take effect twice after a restore of the queue alone |
| Make dead letters of those messages | A restore of the queue alone makes one of every message that was handled since the backup |
| Never report a sequence below the queue's position at the recovery | The markers of a whole backlog stay for good |
| Store only the settled sequences that have a marker | A message with one step in the backup and one after it loses the second |

**Failed attempt.** A cursor of the built-in table does not show its own command's writes. So the first version still found a reopened message settled, and two ranges of one request
that touched one stored range overwrote each other's union. The second fault was older, and lasted until the next resend (`TableConformance.mergesTwoRangesOfOneRequestThatTouchOneStoredRange`).

**Cost.** Without a restore of the queue, some markers and their stored results stay for good: those that the backup held of messages settled since, and those of the first 10 s in which a shard handles a partition after the recovery.

**Limit.** If only some table shards are recovered, an intact one still knows the message as settled. The outcome is then that of recovering those shards alone.

**The other order.** Another independent tester (a model) restored the queue first, while a consumer ran (case `queue-then-table-restore-drops-messages`). The consumer acknowledged the restored messages, whose steps the table still had, and the table's restore then removed those.
No fix is possible within the stores: until the second restore, this is a restore of the queue alone, which must drain, and afterwards neither store has the messages. So a restored built-in store now [waits for the other](../unfinished-restores.md).

The follow-ups of the backup have [their own fix](table-restore-loses-follow-ups.md).

**Tests.** `EarlierGenerationTest`: `handlesBacklogOfBackupWhoseTableIsRestoredBeforeItsQueue`, `runsEachStepOfBackupOnceInAnyOrderOfRestores`, `removesMarkersOfBacklogThatIsHandledAfterTableRestore`;
`PostgresQueueRestoreTest.runsEachStepOnceIfTableIsRestoredBeforeQueue`.
