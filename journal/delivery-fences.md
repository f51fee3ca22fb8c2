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

Both are built. The first is used up to 64 shards. These costs are counted from the code, not timed, so the
threshold is a judgement.

Lease extension keeps the lease's value and maps it to the moved schedule entry, so a repeated request is harmless.
