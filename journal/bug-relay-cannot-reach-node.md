# A relay that cannot reach a node (K23)

From an independent tester (a model) that reviewed the tests: the simulator excused every error of a process while any of its relays was cut from a node (T3).

**Search.** The exemption is gone, with no grace period. A node counts as reachable whenever one unimpaired relay reaches it and the process.
Seeds 1,000 to 3,999, of which 30% have relays, gave no violation in 4.2 million forwarded calls.

**Result.** No bug showed. The process moves its calls to an alternate relay within about 2 s, and their retries fit the 15 s of a call.
`NodeRoute` had been added for this after the exemption was written. It tries three alternates only, so a node that just one other relay reaches stays unreachable.

**Tests.** `RandomRunTest`, with the strict `HealthModel`, and `RelayTransportTest.leavesRelayThatCannotReachNodeAndReturnsAfterRepair`. `linkCheckReachesEachNodeThatOnlyOneRelayReaches` is expected to fail.
