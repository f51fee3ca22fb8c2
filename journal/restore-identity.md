# A restore has an identity, and a generation has a lineage

**Problem.** A restore was inferred from a marker file, and left nothing that two processes could compare. Four cases came from that:
[a host that missed it](bugs/missed-host-undoes-restore.md), [two restores that look alike](bugs/second-restore-commits-half-a-message.md),
[an epoch that falls](bugs/later-backup-accepts-stale-process.md), and [a cache that outlives it](bugs/restore-beside-redis-keeps-contract.md).
A backup of 0.4.0 restores at cluster version 2, so the fixes had to hold before the finalization. None needs the gate.

## Nodes

The hosts of a restore share nothing but the backup. Its digest tells two backups apart, but not two restores of one, and a host that misses the second has the same digest.
So `restore` also gives each directory a random token, and the node opens no replica until it has the tokens of a majority of the restored coordinators. Any two such sets of one restore
intersect, so no consensus is needed before the Raft groups exist. The handshake compares them.

The other options were rejected by reasoning; none was built.

| Option | Why not |
|---|---|
| The backup's ID in each replica's report, as the finds suggested | It misses a second restore of that backup, a shard whose only replica missed the restore, and a node that was added after the backup and brings its placement |
| A new cluster ID | Surviving applications and Redis servers would be refused for good, and it needs the same agreement |
| The identity in the fleet state | A gated field, so no backup of 0.4.0 would have it. And the groups must not form before it is known |
| One barrier at the first start, and nothing stored | A node that is down during the barrier and not needed by it can return later |
| The first coordinator's token alone | A restore without that host would need `trust-disk` twice |
| Let a pending node join at any time | A single coordinator that misses the second restore would adopt the restored stores. The price is that a host restored after `trust-disk` must start empty, as the manual already said |

A pending node accepts only callers that are pending too, and these call one method. That needed no exception in the dispatch of requests. `status` presents itself as pending, and asks the nodes directly,
because the coordinator cannot answer while it waits for them.

Copied directories have no command that could mark them. There, the Raft survey refuses to let a longer log outvote a majority of copies. This also covers a missed host that still runs 0.4.0.

## Processes

| Option | Why not |
|---|---|
| An epoch from the wall clock | The term count allows about 2,000 generations, of 500,000 offsets each. A backup of a restored cluster starts from a higher generation anyway, so the order would still fail |
| A random ID for each generation | A process has a new generation before the shards do. Intact shards would refuse it meanwhile, or would have to accept every later generation |
| A new field of the fleet state | Gated |

The chosen lineage ID changes only after a recovery of the coordinator, and passes through 0 in between, so a legitimate request never differs from a shard's. It is one more key of `recovery_ids`,
which 0.4.0 copies from the command and clears in a coordinator's recovery, exactly as needed. The leader checks it before it logs a request, so replicas of both releases apply the same commands.

**Cost.** 9 bytes in each request after a cluster's first recovery. A restored or empty node polls the coordinators every 200 ms until it has its identity. `status` asks the unready nodes, for at most 1 s.

**Not covered.**

- A process of 0.4.0 sends no lineage ID, nor does one whose latest generation came from a recovery of the coordinator alone. The JDBC wrapper's statements carry only the epoch. For these the coordinator's next heartbeat still finds the later epoch.
- With copied directories, a shard that has no majority of copies is not restored. With a table and a queue, the others then wait for `finish-restore`.
