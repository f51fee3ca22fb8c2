# A table that a subscription fills stayed cached

Found by an independent tester (a model): `jdbc/subscribed-table-cache-stale`.

**Symptom.** 20 s after a replicated update, the cache still returned the former value.

**Cause.** The triggers skip replication workers, and only a column change looked at `pg_subscription_rel`.

**Fix.** A row of such a table is uncacheable, for SQL tables and mapped ones, also through a partition. The table's stamp has its subscriptions, so the coordinator's next poll drops earlier entries.
Both are in the adapter's queries, not in a stored function, so they need no cluster version. The stamp of any other table is unchanged.

**Rejected.** Recording the worker's rows would leave the cache behind until each poll, because a worker waits for no invalidation. Refusing `enforce` misses a later subscription.

**Cost.** Each read of a mapped row has one more statement in the same round trip, which scans `pg_subscription_rel`.

**Tests.** `SubscribedTableTest` and `SqlWritersTest.cachesNoRowOfTableThatSubscriptionFills`.
