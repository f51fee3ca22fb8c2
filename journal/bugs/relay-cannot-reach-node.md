# A relay that cannot reach a node (K23)

From an independent tester (a model) that reviewed the tests: the simulator excused every error of a process while any of its relays was cut from a node (T3).

**Search.** The exemption is gone, with no grace period. A node counts as reachable whenever one unimpaired relay reaches it and the process.
Seeds 1,000 to 3,999, of which 30% have relays, gave no violation in 4.2 million forwarded calls.

**Result.** No bug showed. The process moves its calls to an alternate relay within about 2 s, and their retries fit the 15 s of a call.
`NodeRoute` had been added for this after the exemption was written. It tried three alternates only, so a node that just one other relay reached stayed unreachable.

**Further relays.** A node that no alternate reaches is now tried through every other relay in turn, and a link check follows that route.
Making all relays alternates was rejected by reasoning: one stopped node would connect every process to every relay, which is the cost that relays exist to avoid.
So a process makes one such attempt every 4 s for all its nodes, and closes the connection after a failure. With 2,000 processes that is at most 500 handshakes a second over all relays.
The test had expected all nine nodes at the second check, which needs those connections at once; it now checks for two minutes, and also calls each node.

**Tests.** `RandomRunTest`, with the strict `HealthModel`, and `RelayTransportTest.leavesRelayThatCannotReachNodeAndReturnsAfterRepair`. `linkCheckReachesEachNodeThatOnlyOneRelayReaches`.
