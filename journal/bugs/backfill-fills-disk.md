# A conversion in place filled the disks

Found by an independent tester (a model), in a run of `marketplace-apply` on a disk that was too small for a staged copy.

**How it showed.** The conversion in place used the remaining space, and 1,069 operations of the applications failed. All ten examples were table writes with `DISK_FULL`.

**Cause.** Conversions and puts were refused at the same threshold, so the backfill stopped only when the applications did.

**Fix.** A disk counts as low below twice its reserve, and each ping says so. A leader refuses conversions in place once low disks leave no live majority, with a message that `phasegate status` prints. The backfill continues by itself when space returns.

| Option | Result |
|---|---|
| Stop if any replica is low | Rejected. One small disk would block every change, although it refuses no write |
| Stop if the leader's disk is low | Rejected. It needs no new field, but two followers can fill up under a leader with space |

**Cost.** The field `NodePing.disk_low`, which release 0.4.0 ignores, so the rule holds once the shard's nodes are upgraded. A backfill, also that of a rollback, needs 2 GiB free instead of 1, or a fifth of a file system below 10 GiB.

**Open.** The margin is fixed, and a compaction of converted rows can exceed it. Nothing reports the free space of a PostgreSQL server, so its backfill has no such limit.

**Test.** `AttachmentTest.leavesLastDiskSpaceOfMajorityToApplications`, in the simulator. The scenario was not repeated.
