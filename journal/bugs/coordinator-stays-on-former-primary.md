# The coordinator stayed on a running former primary

Found by an independent tester (a model), in a recorded history on PostgreSQL with Redis. 0.2.0 has it too.

**Symptom.** With a multi-host URL, the synchronous standby was promoted while the coordinator still reached the former primary. In four of five such failovers, writes hung or failed
until that server was stopped, for up to the 55 s observed. The generation began about 2 s later. No data was lost.

[postgres-failover.md](../postgres-failover.md) has the cause and the fix.
