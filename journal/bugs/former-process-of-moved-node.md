# A node that moved to another address lost rows if its former process still ran

Found by an independent tester (a model), area storage. Case: `address-change-beside-running-node-loses-rows`. 0.2.0 has it too.

**Symptom.** The documented move, with no fault, lost 19,900 of 20,000 acknowledged rows.

**Cause.** Peers knew a replica by its node ID alone. While one peer had the edited cluster file and the other did not, each formed a majority with another process of that ID.

**Fix.** Each process has an incarnation ID. A starting replica's first survey returns the IDs that its peers have heard from, and its second survey and its pings name them as superseded.
Peers refuse a superseded process, which then stops its replicas. This covers the table, the queue and the coordinator.

**Regression.** At first every start superseded. Another independent tester (a model) showed that a duplicate which could not bind its port, or a replaced machine that booted again,
then stopped the healthy node. A process now supersedes, and joins Raft, only after a peer has called it.
The first case then failed writes: the stopped process answered `NOT_LEADER`, so a client with the former file never had its calls forwarded. It now answers `UNAVAILABLE`.

**A replaced machine that boots again** is never superseded, so it answered `NOT_LEADER` to a client with the former file, whose calls then failed.
Answering `UNAVAILABLE` while the peers know another process of the node, and none has called this one, passed a test of that error. But a node that restarts behind a one-way cut is in the same state,
and 3 of the 60 seeds of `RandomFaultTest` failed on its new error. That change was reverted.
The fix is in the client instead: a refusal that names no leader counts as silence. If a follower names that replica, the client forwards through the follower after 1.5 s, as it does for an unreachable leader.
No replica's error changes. `LeaderRoutingTest.forwardsThroughFollowerIfReplacedMachineRunsAtTheLeadersAddress` replaces the test of that error code.

**Rejected.**

- Comparing the sender's address with the receiver's file. It refuses a node whose address is only spelled otherwise, and stops writes while the last peer restarts after a lost machine.
- Letting the latest survey win. A delayed survey of a crashed process would then fence its healthy successor.
- A random ID. It shifts the simulator's random stream for every test. With that shift, seed 38 of `commitsWithinOneSimulatedSecondOfLosingLeader` took 1.04 s, so that limit can be missed.

**Cost.** Nine bytes in each Raft message. A restarted replica waits for a peer's first call. A former machine that boots while a peer still has its address stops the successor's replicas until that restarts.
Each node writes the IDs to `raft/incarnations` within 100 ms of a change. With the IDs in memory only, peers that all restarted while the former process was paused did not know of it.

**Test.** `ReplacementTest`. Without the fix, two of its four cases end with contradicting committed entries.
