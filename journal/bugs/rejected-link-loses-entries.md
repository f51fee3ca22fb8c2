# A rejecting firewall made an empty cache replica ready

Found by an independent tester (a model), area history. Case: `rejected-link-makes-empty-replica-ready`.

**Cause.** A restarted replica took a refused connection for a stopped peer, for which waiting saves no entry. It was ready while empty, so a rolling restart went on and lost every entry. A skip of removals assumed the same.

**Fix.** A peer counts as stopped only if the third replica is refused by it too (`cache.probePeer`), or refuses connections itself.

That left a firewall that rejects the links from the restarted replica to both peers, or from both to the third, which nothing within the group tells from stopped nodes.
So the coordinator must also confirm that the peer is no member, or has been silent for `sessionTimeout` (`session.isNodeStopped`). Without its answer the replica waits. A confirmation lasts until the peer answers again, so a later outage of the coordinator changes nothing.

**Cost.** A replica whose peer stops during its copy and during an outage of the coordinator stays unready, and does not answer for the keys that it lacks. With `probeEviction: false`, a crashed peer counts as stopped only after `sessionTimeout`.

**Tests.** `CacheCopyTest`: `restartedReplicaWaitsForRunningPeerBehindRejectingFirewall`, `restartedReplicaWaitsForRunningPeersThatAreAllBehindRejectingFirewall`, `restartedReplicaWaitsForRunningPeerThatRejectsBothOthers`, `restartedReplicaWithStoppedPeerKeepsServingWhenCoordinatorIsLost`.
