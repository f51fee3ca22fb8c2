# Contradictions in the manual of 0.2.0

A model's review found 14 pairs of statements that disagreed. Each was tried: on separate processes ("run"), or by the named test.
Where the product breaks the stronger statement, the row says whether that is a bug.

| | Stronger statement | What the product does | Result |
|---|---|---|---|
| CT1 | Steps continue while one of three Redis servers is down | Run: no error in traffic. The change stayed `PENDING`, and was `MIGRATED` 14 s after `evict` | No bug: a stopped server looks like a partition, under which nothing may advance |
| CT2 | Commands read Spring Boot jars | They do (`SpringShopTest`; a tester also ran `plan`, `apply` and `worker`) | Holds |
| CT3 | A corrected converter and `quarantine retry` suffice | They do if it only handles more values (`QuarantineCommandTest.retriesWithCorrectedConverter`). One with other results is refused after the switch | No bug: only the pinned converters can undo what they derived |
| CT4 | A restored store is found within a second | It now serves nothing until it is checked (`RecoveryTest`) | Was a bug; fixed |
| CT5 | A rollback is possible until the contract | The seal refuses it (`StagingTest.refusesRollbackAndBuildWithoutOldCodecBetweenSealAndSwap`) | No bug: a seal starts only once the contract is due |
| CT6 | P1 to P5 depend on no timeout | A silent cache replica no longer causes a miss, and a restored queue waits for its check | Were bugs; fixed |
| CT7 | A coordinator outage causes no error | A PostgreSQL server that restarts during one serves nothing (`KnownIssuesTest`) | Open bug, in the known issues |
| CT8 | An application's request is not retried after `OVERLOADED` | The table and queue refuse it (`SaturationTest`). The protocol permits a retry, which the cache and background calls use | Holds |
| CT9 | A leader change adds the unrecorded time to a delay | Run: a delay of 25 s took 40 s, with its leader killed after 9 s and restarted. A revert window is recorded every minute instead of every 10 s | Holds: neither ends early. Probes begin at half of `sessionTimeout`, evictions at all of it |
| CT10 | Losing a cache replica causes no pause | Run: 200 calls took 0.2 s with a built-in replica paused or killed, or a Redis server killed | Holds, unless another replica lacks the entry: see X14 in [documented-exceptions.md](documented-exceptions.md) |
| CT11 | Every process must use the library | Another language can write an enforced SQL table (`SqlWritersTest`), but uses no format | Holds; its late invalidation is in the known issues |
| CT12 | A message whose converter throws is accepted in every phase | It is, and waits for a consumer (`JobTypeTest`). Rows and entries are refused | Holds |
| CT13 | A partition stalls changes, not traffic | Run: without a cache majority, a read was refused after 22 s, which is 15 s of retries and the last attempt | No bug: that process is not healthy, and an answer could be stale |
| CT14 | `enforce` accepts partitioned tables | It does for a SQL table, whose cache always loads (`SqlWritersTest.servesNoRowOfDroppedPartition`). Only `baseline` tables are refused | Holds |
