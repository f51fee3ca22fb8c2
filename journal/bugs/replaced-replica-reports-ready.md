# A replaced cache node was ready while its replacement copied

An independent tester (a model) found it: `replaced-replica-reports-ready`.

**Symptom.** In a rolling restart the first node stayed down for longer than `repairDelay`. It returned outside the map and answered `/ready` at once, and the next restart lost 70% of the cache-only entries.

**Cause.** Every node that its peers refused was ready, so that an operator could wait for a replacement's start. A node that had kept running was ready because it had once finished a copy.

**Fix.** A node whose ID the map gives to another address polls that successor, and is ready only while it is complete (`SuccessorMonitor`). A restarted spare cannot know that it was a replica,
so the coordinator keeps every unused spare unready while any replacement is incomplete. It holds once the successor, and for spares the coordinator, runs 0.5.0. [The decision](../derived-readiness.md) has the options.

**Cost.** Four calls a second from each replaced node that still runs. A second replacement of one ID, whose predecessor is lost, is unready until `cache replace`, and its reason names that command.

**Tests.** `CacheRepairTest.replacedNodeIsReadyOnlyAfterItsSuccessorsCopy` and `RandomRunbookTest`.
