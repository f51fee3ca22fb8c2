# A snapshot blocks its group's flushes (open)

Found by a reviewer (a model), by reading. It was reproduced only in a unit test, and not with a large shard.

**Symptom.** While a shard is copied for a peer or a backup, the node's shared log cannot pass that group's last flush, even on a full disk. That matters for shards of tens of GB.

**Cause.** `StateApplier` runs a group's background tasks one at a time, and a snapshot reads the whole shard to verify its checksums.

**No fix was tried.** Reading showed that moving the verification out of that queue needs more than the review assumed:

- There are two verifications, in `RocksStorage.createSnapshot` and in `AttachmentFiles.exportFiles`. After a staged contract, the second has most of the shard. A backup also runs it through `exportAttachments`.
- Each marks the *live* storage as corrupt when it fails. Outside the queue, a restore can have replaced that storage meanwhile, so the mark must be tied to the opened database.
- The background pool has one to four threads for all groups, and the attachment pool is on the path of commits. So the verifications need a pool of their own, which the host closes before the storage.

**Test.** `StateApplierTest.startsFlushDuringSnapshot` is expected to fail. After such a fix, its unfinished task must be the verification.
