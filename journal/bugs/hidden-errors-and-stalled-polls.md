# Heartbeats ended, relay errors were hidden, and one queue shard stalled others

Found by a model's review of the code (D4, D5 and D7), and reproduced by the tests below.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One exception ended a member's heartbeats, with no log | Each call schedules the next, within a future that nobody reads | `SerialExecutor` logs and continues, and a failed step schedules a call | `NodeMemberTest.sendsHeartbeatsAfterAnError` |
| A follow-up stayed in the outbox, and `status` showed no error | Only marker errors were listed | The failures of the relay and of the invalidation replay are listed while their work is pending | `MarkerCleanupTest.reportsFollowUpThatCannotBeRelayed` |
| With more than 8 shards, an unavailable one delayed the others of its poller by 15 s in each cycle | A poller visits its partitions in turn | A failed partition leaves the cycle until a separate probe succeeds. The first failure still takes 15 s | `PartitionPollerTest` |
