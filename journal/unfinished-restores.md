# A restored store waits for the other store, or for one command

**Problem.** The table and the queue were restored from one backup in turn, while an application ran. Between the two restores a consumer settled the restored
queue's messages against the table that was about to be replaced, or the restored table relayed its outbox to such a queue. Two tests of `EarlierGenerationTest` were expected to fail,
and [two](bugs/table-restored-before-queue.md) [earlier](bugs/table-restore-loses-follow-ups.md) fixes had covered only the orders without an application.
Until the second restore, the first is indistinguishable from a restore of one store, so only the operator can tell them apart.

**Decision.** A restored shard stays suspended until every table and queue shard is, or until `phasegate replica finish-restore`.

| Case | Command needed | Why |
|---|---|---|
| Full restore, or both stores in turn | No | No store is left to restore |
| A cluster without a table, or without a queue | No | No shard hands work to another |
| Lost majority, `trust-disk` on the surviving disk | No | There is no backup from which a second store could follow |
| One store or some shards, on copies or on snapshots that the poll finds | Yes | The other store may follow |

| Question | Chosen | Rejected by reasoning |
|---|---|---|
| How every replica learns that a recovery is a restore | One bit of the recovery term, so it reaches the log with the recovery itself | The leader's own `raft/restored`: a restart or an empty-started leader loses it. The coordinator's write positions: they are restored too |
| Where the decision is stored | In each shard, before any shard resumes | In the coordinator's log: one backup restored twice has the same recovery ID, so the second restore would count as finished. In the leader's memory: leadership moves about 1 s after a full restore, and the remaining shards would wait |
| What waits | The whole shard | Only a shard with pending messages or outbox entries: a step that runs between the restores creates a follow-up that the second restore loses, while its marker stays |

**What failed.** Three of the twelve seeds of `RandomRecoveryTest` waited for the command after a mere loss of a majority. A restored coordinator compared a shard with a position from before that shard's recovery,
and suspended it again. That false alarm was older, and had cost only a needless generation. A shard whose sequence is in a later generation than the position now passes.
The first command also hung for 15 s beside a stopped store, and could take effect after its caller's timeout. It now refuses after 500 ms, and the caller repeats it.

**Cost.** One command after the restore of one store, and one more poll in a full restore.

**Limits.** Volume snapshots that are started with `trust-disk` and without `raft/restored` count as a lost majority. A PostgreSQL store resumes by itself, because a failover must need no operator, so the retained
ranges and `OutboxRetention` remain. An unmarked restore of the snapshots of all nodes equals a power failure in every byte and message (`unmarkedVolumeSnapshotsOfAllNodesCountAsRestart`).

**Tests.** `UnfinishedRestoreTest`, `EarlierGenerationTest`.
