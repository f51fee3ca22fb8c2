# Restoring the table, and later the queue, drops the restored messages (open)

Found by an independent tester (a model), area history. Case: `table-then-queue-restore-drops-messages`.

**Cause.** Between the restores, the running queue reports the messages as settled to the table, which has lost their steps. The restored messages are then acknowledged as duplicates.
The outcome is that of restoring the table alone. Stopping both stores first avoids it.

No fix was built. Each option trades it for a fault in a more common event:

| Option | Fault |
|---|---|
| Ignore the settled ranges after a queue's recovery | Their markers are gone, so steps take effect twice after a restore of the queue alone |
| Make dead letters of those messages | A restore of the queue alone makes one of every message that was handled since the backup |
| After a table's recovery, the queue never reports what was settled by then | Those markers and stored results stay for good, also after each failover of PostgreSQL that loses a commit |
| A recovered table stores only the settled sequences for which it has a marker | One range for each message, for good |

The third is the best, if a command could release the ranges later.

**Test.** `EarlierGenerationTest.handlesBacklogOfBackupWhoseTableIsRestoredBeforeItsQueue`, expected to fail.
