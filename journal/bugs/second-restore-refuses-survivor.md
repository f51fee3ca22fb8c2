# A process that survived two restores of one backup had an enqueue refused

Found by an independent tester (a model), area procedures. Case: `second-restore-refuses-survivor`.

**Symptom.** The process enqueued after the first restore, and was paused during the second. Its next enqueue failed with `HISTORY_EXPIRED`. No acknowledged message was lost.

**Cause.** Both restores begin the same generation, and `MessageIdAllocator` replaces its producer ID only in a higher one.

**Fix.** A batch whose producer the shard does not know takes new message IDs and is sent again, if every earlier request was certainly refused.

**Rejected.** A new producer in each epoch: the first attempt of a paused process still has the old epoch, and its IDs stay for the retries.

**Test.** `RecoveryTest.acceptsEnqueueOfProcessThatWasPausedDuringSecondRestoreOfOneBackup`.
