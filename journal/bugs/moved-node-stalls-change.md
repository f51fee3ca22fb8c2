# A moved node stalled every change, and status did not name it

Found by an independent tester (a model). Case: `moved-node-stalls-change`.

**Symptom.** A table node was replaced at another address, and its peers restarted, but not the coordinator. After 45 s, status blamed a missing backfill worker.

**Cause.** The node led a shard, and a follower forwards no request that needs the coordinator's role. So the step that registered the build never completed. Status showed missing shards only under a change that owned the step,
and the error was a follower's `NOT_LEADER`.

**Fix.** A built-in store that lacks the fence is a blocker of the whole fleet, with the error and the next action. A call that ends on a redirect reports its previous failure, which has the address. The procedure now lists the coordinators.

**Rejected by reasoning.** Forwarding the fence would let a node's certificate raise it. Taking the address from the node's registration would let a former process that still runs redirect the coordinator.

**Test.** `UnreachableLeaderTest`.
