# An emptied node was ready without its data, and a lost majority never recovered

An independent tester (a model) found three cases with one cause: `emptied-node-is-ready-without-data`, `lost-majority-of-returned-nodes-never-recovers` and `start-empty-refused-after-growth`.

**Symptom.** After a shard had left a node and returned, `cluster up` on an empty disk returned before the node had any replica. Replacing three machines in turn deleted every row.
If two such disks were lost, `trust-disk` found no waiting replica, and `--start-empty` was refused.

**Cause.**

1. The only unready reason was the list of kept shards. A request without a map cleared it, and a release cleared it before the new replicas were open.
2. The node kept the empty replicas of its first placement until a majority of the present ones had data, and the emptied nodes were that majority.
3. The PID file recorded the first instant of readiness for good.

**Fix.** See [the decision](../derived-readiness.md). It holds before the finalization; the release of old disks by `trust-disk` needs the new coordinator.

- `PlacementService` compares the newest map with the open replicas on each call.
- A replica without a log is never kept. `trust-disk` releases one with a log if a present holder has data.
- The node rewrites its PID file at each change, and the Helm probe fails at its first failure.

**Other members of the kind, found by reading.**

| Member | Fix |
|---|---|
| The source of a move has no vote while it is fenced, so it was ready on an empty disk, and a failed move gave the vote back | It is ready only after its restart recovery |
| One peer's map completed the lookup, although that peer could have an empty or old disk | A majority of each other shard's holders must answer, and until the coordinator's map a move's target must have caught up |
| A source that knew of the move deleted its replica without a release | Every replica with a log needs the release, which normally arrives with the map |
| A starting node locked its PID file before it replaced its predecessor's `ready` | A second lock marks the contents as current |

**Cost.** Without a coordinator, a restarted node of a large store asks one node each 250 ms until it has those majorities. A source that restarts in a coordinator outage is unready until that ends.
A running node reads its readiness 20 times a second.

**Tests.** `MovedShardRecoveryTest` (`machinesOfReturnedShardsAreReplacedAtEachReadinessSignal`, `lostMajorityOfReturnedShardsRecoversAfterTrust`, `emptiedNodeKeepsNoReplicaOfAShardWithoutAnyCopy`,
`emptiedSourceIsUnreadyWhileItIsFenced`, `emptiedNodeIsNotReadyOnTheMapOfAPeerWithAnOldDisk`), `ShardMoveTest`, `PidFileTest`,
`ClusterCommandTest.pidFileShowsThatARunningNodeIsNoLongerReady` and `RandomRunbookTest`.
