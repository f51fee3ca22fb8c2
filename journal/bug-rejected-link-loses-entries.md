# A rejecting firewall made an empty cache replica ready (partly fixed)

Found by an independent tester (a model), area history. Case: `rejected-link-makes-empty-replica-ready`.

**Cause.** A restarted replica took a refused connection for a stopped peer, for which waiting saves no entry. It was ready while empty, so a rolling restart went on and lost every entry. A skip of removals assumed the same.

**Fix.** A peer counts as stopped only if the third replica is refused by it too (`cache.probePeer`), or refuses connections itself.

**Open.** If a firewall rejects the links from the restarted replica to both peers, or from both to the third, nothing within the group tells that from stopped nodes.
Staying unready would keep `cluster up` from returning on the first host of a stopped cluster, which the manual shows.

**Tests.** `CacheCopyTest`: `restartedReplicaWaitsForRunningPeerBehindRejectingFirewall`; `restartedReplicaWaitsForRunningPeersThatAreAllBehindRejectingFirewall`, expected to fail.
