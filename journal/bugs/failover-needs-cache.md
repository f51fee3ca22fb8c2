# After a failover the table and the queue waited for the cache

Found by an independent tester (a model) of the area "stores". Cases: `failover-needs-redis`.

**How it showed.** With the only Redis server down, every table and queue call failed.

**Cause.** A shard was resumed when its generation was complete, which needs the fence on every cache group.

**Fix.** It is resumed, and a further generation may begin, once every table and queue shard reports the fence. Reads
bypass the table-backed entries until the step is complete.

**Cost.** None.

**Tests.** `EarlierGenerationTest.resumesQueueTwiceWhileCacheIsDown`.
