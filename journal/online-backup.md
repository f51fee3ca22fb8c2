# An online backup is a snapshot, the log after it, and one short pause

**Problem.** The only backup was a copy of a stopped cluster. Snapshots of running shards do not fit together: if the queue's is later than the table's, it has settled a message whose step the table lacks.
A cut by epoch would miss the request types that need no fence.

**Decision.** Each leader takes its ordinary snapshot first, at any time. The command then pauses and resumes all leaders, which yields one log position for each, and downloads each snapshot with the log up to that position.
A restore writes both into empty data directories with `raft/restored`, and the existing recovery does the rest. [Replication](../docs/internals/replication.md#backups) has the steps.

The other options were rejected by reading the code; none was built.

| Option | Why not |
|---|---|
| The first design: two `RestorePoint` log entries, and a follower that stops applying at the first and takes a checkpoint | A new log format, a split of the checkpoint from its verification, and no follower with `replicas: 1` |
| A checkpoint during the pause | Without a write-ahead log it flushes the memtables, so the pause would depend on the disk |
| A RocksDB iterator from the pause on | A second transfer format, attachment files that must be pinned, and a restore that writes every key again |
| The coordinator as the driver | Its failover would need replicated backup state. The command has the output directory anyway |
| A pause that waits for the entry in flight | A conversion batch would extend it. That entry was appended before the pause, so it can belong to the cut |

The pause is a field of the leader, with a deadline on its own clock. A cluster without a backup pays one comparison for each entry, and no stored format changes. The gate covers only the six new methods.
The resumption commits an empty entry, because a deposed leader would otherwise report a position that its successor has passed.

**Results in the simulator.**

| Case | Result |
|---|---|
| No fault | No write takes 20 ms |
| The command is killed, or the coordinator's leader is lost, during the pause | The slowest write takes 340 to 500 ms |
| `RandomBackupTest`: consumers with follow-ups, a throttled backfill, moves, reordering, and restarts, pauses and partitions at the backup's calls | 112 of 112 seeds pass |
| The same without the pause (`BackupSafeguardTest`) | The check of the messages' effects fails |

**Results with real processes,** 12 nodes on two cores. `backup-restore-two-cores` passed with seeds 1 to 3. With 500,000 rows, a backup of 58 MB took 3.4 s under load and 1.1 s without the writers, and the restore of nine
data directories 0.9 s; 554,278 operations had no error or violation. The full-size scenario has not run, so the effect on the p99 is unknown. The two-core scenario takes 100 s and saturates both cores, so it is not in `scenarios/small/`.

**What failed.** The first runs never finished the change after the restore. The backup's applications were dead, but the restored coordinator had not seen their connections close, so they blocked it as `UNREACHABLE`.
That is the promise about partitions, so the restore steps now include their eviction. The random moves had always finished before the restore point, so `BackupTest` holds one in each stage.

**Limits.** A node's restart makes the whole backup start again. There is no incremental backup and no rate limit. Each host verifies the whole backup. Nothing detects that two hosts have restored different backups.
The restored backup of the scenario `backup-restore` has consumers and a backfill, but no row writers, because the checker expects every acknowledged write. The Helm chart has no backup job.
