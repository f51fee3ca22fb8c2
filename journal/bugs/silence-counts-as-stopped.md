# A running cache replica counted as stopped

Seed 50 of `RandomMoveRunTest` found it, after a change to the placement's lookup had changed that run. It was already in 0.4.0.

**Symptom.** A firewall rejected the links of one replica, and another restarted. The restarted one became ready while empty, and a read missed a cache-only entry that two replicas still held.

**Cause.** The [fix for rejected links](rejected-link-loses-entries.md) let the coordinator confirm a stop by silence for `sessionTimeout`. A firewall that also cuts the coordinator's link causes just that.

**Fix.** The coordinator confirms a stop only for a node that has left, has the verdict of a crash or was evicted by an operator, as for the count of a contract. It holds once its leader runs 0.5.0.

**Rejected.** Excluding only the verdict `PARTITIONED` would not have been enough: in that run the verdict was still `UNREACHABLE` at the confirmation.

**Cost.** If one replica has ended without proof, as with `probeEviction: false`, and another restarts, cache-only calls for the keys that it lacks fail until the first is started, replaced or evicted. They used to miss.

**Test.** `CacheCopyTest.restartedReplicaWaitsForRunningPeerThatRejectsTheCoordinatorToo`.
