# The full restore started no generation

Found by an independent tester (a model), area procedures. Cases: `full-restore-reuses-revisions`, `full-restore-paused-process-unfenced`,
`full-restore-paused-process-stale-cache`, `generation-reused-after-full-restore`.

**Symptom.** After the runbook's restore of all nodes, revisions repeated, and a paused process with an epoch of the lost history wrote unfenced.

**Cause.** The coordinator and the shards witness each other, and were restored together.

**Fix.**

- Each start records the status change time of a new file, which no copy keeps. A group whose majority starts on copies begins a recovery, as after `trust-disk`.
- Two restores of one backup begin the same generation. So a resumed shard's revisions get a random offset, and a recovered coordinator skips four generations and
  two epochs for each second of its state's age.
- If the stores show no lost step, the changes get the hold `before-contract` instead of a pause.

| Rejected | Why |
|---|---|
| Inode numbers | A copy over a deleted directory often gets the same ones |
| A generation at each start of the whole cluster | Each power failure would fence every queued message on every table shard |
| Generations from the wall clock | They have 15 bits |

The first version dropped the age offset when the shards began their own generation a second later. The test of two restores found that.

**Cost.** Moving the directories of a whole group starts a generation. A volume snapshot keeps the time, so the runbook has the operator create `raft/restored`.
[A process from further in the lost history](unmarked-restore.md) starts another recovery.

**Tests.** `CopyDetectorTest`; `RecoveryTest`: `eachRestoreOfWholeClusterHasHigherEpochsAndUnusedRevisions`, `copiedDirectoryOfOneReplicaKeepsTheGeneration`.
