# A queue kept producer records forever

K28, from the journal. Partly fixed.

**Symptom.** A shard kept up to a million records for each recovery, and keeps one for each run of a table shard's leader that has sent a follow-up.

**Cause.** A new producer displaces the one a million IDs below it, and a recovery skips those IDs. Outbox producers have no order at all.

**Fix.** The millionth producer of a generation removes those of the earlier generations. The records of outbox producers stay, about 50 bytes each: removing one needs
a proof that no paused relay can still send its entries, which would otherwise be enqueued twice.

**Test.** `ProducerRecordTest`; `removesProducersOfFormerTableLeaders` is expected to fail.
