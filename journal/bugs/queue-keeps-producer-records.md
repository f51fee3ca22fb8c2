# A queue kept producer records forever

K28, from the journal. Partly fixed.

**Symptom.** A shard kept up to a million records for each recovery, and keeps one for each run of a table shard's leader that has sent a follow-up.

**Cause.** A new producer displaces the one a million IDs below it, and a recovery skips those IDs. Outbox producers have no order at all.

**Fix.** The millionth producer of a generation removes those of the earlier generations. The records of outbox producers stay, about 50 bytes each: removing one needs
a proof that no paused relay can still send its entries, which would otherwise be enqueued twice.

**Why no removal is safe.** A fence could stop the paused relays. But a backup of the table, of any age, holds outbox entries that were relayed after it, and a restore relays them again under the same producer.
Only the queue's record then keeps those follow-ups from taking effect twice, and nothing knows which backups exist. Refusing unknown producers instead would lose the entries that were never relayed, because their random IDs look like new ones.

**Test.** `ProducerRecordTest`; `removesProducersOfFormerTableLeaders` is expected to fail.
