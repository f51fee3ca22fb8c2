# A process that survived two restores of one backup had an enqueue refused (open)

Found by an independent tester (a model), area procedures. Case: `second-restore-refuses-survivor`.

**Symptom.** The process enqueued after the first restore, and was paused during the second. Its next enqueue failed with `HISTORY_EXPIRED`. No acknowledged message was lost.

**Cause.** Both restores begin the same generation, and `MessageIdAllocator` replaces its producer ID only in a higher one.

No fix was tried. The runbook stops every process before a restore.

**Test.** `RecoveryTest.acceptsEnqueueOfProcessThatWasPausedDuringSecondRestoreOfOneBackup` is expected to fail.
