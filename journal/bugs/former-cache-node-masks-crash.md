# A former cache node masked the crash of its replacement

An independent tester (a model) read it from the code. The test reproduces it.

**Symptom.** A replaced node kept running, or was started again. When its replacement crashed, every change waited for the links to that address, and no eviction helped, because the former node registered again.

**Cause.** Both sessions have the node's ID, and an ID was excluded only while it had no session.

**Fix.** A node outside the map says so in its heartbeats, with the map's generation. The leader then ignores that session for the exclusion of the ID, for a peer's question whether it has stopped, and for its health (`ReplacedMembers`).
The session still confirms steps. It holds once both the leader and the former node run 0.5.0.

**Rejected.** Comparing the session's host with the map's fails for two nodes on one host, and would exclude a running replica whose own file spells its address differently.

**Test.** `CacheRepairTest.runningFormerNodeDoesNotMaskTheCrashOfItsReplacement`.
