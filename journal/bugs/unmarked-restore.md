# A restore without `raft/restored` was missed, and so was a process from far in the lost history

The remainder of [the full restore](full-restore-starts-no-generation.md), from the code. Partly fixed.

| Restore | Witness | Fix |
|---|---|---|
| Coordinator snapshots. A step before the first poll repeated a lost epoch, which hid the restore for good | Any shard has every completed step | After a restart of all coordinators, the leader reads one fence before its first command |
| Snapshots of all nodes, or a marked restore that loses four or more generations | A process with a later epoch | Registrations and heartbeats carry the epoch and the cluster ID. The leader recovers above that epoch, and suspends the shards if they lack it too |

An application could use up the generations with false epochs. So a claim of over 256 further generations, or above generation 16,384, only refuses that process.

**No fix is possible** if every volume is restored and no process with a later epoch survives. Each node then has the same bytes and receives the same messages as after a power failure, so any rule acts alike on both.
The only safe rule is a generation at every start of the whole cluster. That would pause every change and fence every queued message on every table shard after each power failure, and two such restores could still not be ordered.
A wall clock shows only that time has passed. `RecoveryTest.restoreOfAllVolumeSnapshotsStartsGenerationWithoutMarkerFile` stays expected to fail.

**Failed attempt.** The coordinator suspended every shard whose replicas had all restarted. That test then passed, but one restart of the cluster used three of the 32,768 generations, which nothing returns,
and `restartOfEveryNodeKeepsTheGeneration`, `restartOfAllReplicasKeepsTheGeneration` and `eachRestoreOfWholeClusterHasHigherEpochsAndUnusedRevisions` failed. A shard with one replica would use one in each restart,
so a crash loop would exhaust them. It was not kept.

**Remains.** A surviving process reveals only a restore that lost a step, and only when it reaches the coordinator.

**No shard answers.** After 3 s the coordinator used to start unchecked, since waiting would take `status` away while the only database is down. It now serves, but leaves its start unconfirmed
and keeps polling. Meanwhile it applies each command and registration to a copy of its state, and refuses one that raises the epoch. That step could not have completed without a shard
(`restartedCoordinatorsDeferOnlyStepsUntilAShardAnswers`). It costs one copy of the state for each such request, and 3 s for each further leader.

**Cost.** A start of all coordinators takes up to 3 s longer if no shard answers. Such a recovery pauses the changes, unless the restore was marked.

**Tests.** `RecoveryTest`: `restoredCoordinatorReadsFenceBeforeItRepeatsLostEpoch`, `survivingProcessRevealsRestoreOfAllVolumeSnapshots`, `processThatWasPausedThroughLossOfManyGenerationsGetsLaterEpoch`.
