# A restore after two automatic cache repairs never became ready

Found by an independent tester (a model). Case: `lifecycle/restore-after-two-spares-never-ready`.

**Symptom.** The coordinator waited for a cache quorum at the lost machines, and the spares waited for the coordinator.

**Cause.** A full restore used the file's addresses unless a replacement still had a fence. A restarted spare has none, and serves nothing until the coordinator names its replica.

**Fix.** A spare of the replica map that runs without a fence, while the replaced node is silent, counts as an empty answer and keeps its place. That also holds for a recovery of the coordinator alone.

**Cost.** Two probes for each replaced node, in a recovery.

**Rejected by reasoning.** Keeping every address of `addedNodes`, as the find suggested: a restore that starts only the initial nodes would then wait for the spares.

**Tests.** `CacheRepairTest.restoredClusterKeepsTheSparesOfLostMajority`.
