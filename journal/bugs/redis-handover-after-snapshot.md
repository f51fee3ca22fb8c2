# A Redis failover kept entries whose invalidation was lost

- **Found by** an independent tester (a model). Case: `handover-after-full-resync`.
- **Symptom.** The primary was demoted before its lagging replica was promoted. Afterwards 20 of 20 cached rows were replaced ones, and 20 deleted entries were back.
- **Cause.** The former primary loaded the replica's older snapshot under its own replication ID. The promotion then gave both servers the IDs of a handover without a full resynchronization.
- **Fix.** The former primary must also prove that it has loaded no snapshot (`ServerInfo.hasLoadedNoSnapshot`): the bytes that it has received as a replica since it was the primary equal those of the stream after its last write.
  The coordinator's discovery remembers the counter. A new leader assumes 0, which can only empty the group.

| Other evidence | Result |
|---|---|
| The highest offset that a check has seen | Misses the writes since that check |
| The backlog starts before the promotion | A stalled link can deliver some bytes after the snapshot. Kept as a second condition, against a reset of the statistics |
| A key that is written without replication | It is in the snapshot of each later replica |

- **Cost.** No further call. The entries are dropped if the server lacks that counter, or if a server that has been a replica hands over during a coordinator outage.
- **Tests.** `PrimaryCacheTest.provesNoHandoverAfterPrimaryLoadedSnapshotOfItsReplica`, `provesHandoverOfPrimaryThatBeganAsReplica`.
