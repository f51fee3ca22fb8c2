# Steps whose key, result or name changes

A marker was searched only in the shard of the step's current key, so a changed key ran the step twice. Declared step
names bound a message even if the steps never ran. This entry replaces the step fingerprints of `exactly-once.md`.

A redelivery now writes a fence in each table shard in which an earlier delivery could commit, and gets the committed
steps in return. A read is not enough: a paused consumer could commit after it. That consumer's acknowledgement is
ignored too, because the later delivery may have committed steps that only it can finish.

| How the shards are known | First delivery | Delivery after a crash |
|---|---|---|
| A failure's settlement lists them | One more point read; on PostgreSQL also an advisory lock | One write in every table shard |
| Each step first records its shard in the queue | Also one more durable write per shard | One write in each recorded shard |

Both are built. The first is used up to 64 shards. The threshold is a judgement.

`HandlerBenchmark steps recorded-steps` timed first deliveries of one step that reads and writes a row, with 32 handlers
and three replicas in one JVM. The machine's load average was 30 to 96, so the ranges overlap.

| Variant | Round trips of the step | Step p50 in three runs (ms) |
|---|---|---|
| Before fences (09811aa) | 2 | 15.2, 12.0, 13.4 |
| Shards listed in the settlement (80effa1) | 2 | 6.8, 10.1, 13.7 |
| Shards recorded first (80effa1, same JVMs) | 3 | 11.9, 15.9, 18.2 |

The default's extra point read is below the noise. Recording first adds 4 to 6 ms, one durable write on that machine.

Lease extension keeps the lease's value and maps it to the moved schedule entry, so a repeated request is harmless.

Once the simulator's builds also differed in their stored results, about one seed in eight failed: a build that no longer
used a step's result listed no readable version for it, and the table refused the duplicate. The table now returns a
result only in the format that the step asks for.

The simulator's six ledger keys at first all hashed to one shard, so a changed key never moved a step, and 240 seeds
passed with the search for committed steps disabled. The keys now alternate between the shards.
