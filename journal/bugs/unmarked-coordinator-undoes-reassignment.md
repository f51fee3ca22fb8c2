# Coordinators on unmarked snapshots undo a reassignment

From [the design of moves](../moved-shard-recovery.md), where it was reasoned. Open.

**Symptom.** `MovedShardRecoveryTest.coordinatorOnUnmarkedSnapshotsKeepsReassignmentThatItHasForgotten` reproduces the undo, and is expected to fail. It needs snapshots of all coordinators from the 0.1 s in which a move is in `FENCING`, no later step, and a target that is cut off after it has learned of `JOINING`.

**Cause.** Such a start equals a restart, so no recovery marks the older entries, and `StoreView.listAwaitedNodeIds` awaits no node.

**Options, none built.** Awaiting the move's nodes in every new term would stop a group whenever one host has both the coordinator's leader and a target. Awaiting them only after a restart of all coordinators is enough, but the next leader
does not know of that restart, so it must be logged, behind the cluster version.
