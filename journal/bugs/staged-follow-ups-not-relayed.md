# Staged follow-ups were withheld until the contract

Found by an independent tester (a model), area storage. Case: `staged-follow-ups-not-relayed`.

**Symptom.** At `MIGRATED`, 23,000 of 24,000 follow-ups stayed in the outbox, and `status` showed none pending.

**Cause.** The relay needs the write version. A frozen outbox entry keeps its old version until the swap, and the backfill counts it as done.

**Fix.** No outbox entry is frozen. A shard begins no staged copy while it has one of that format, and a refresh skips them, so they are converted in place.

Relaying the staged copy was rejected, because it has no residual for a rollback. A version group of their own was rejected, because a conversion packs rows
and outbox entries into the same pages.

**Cost.** Such a shard converts all its records of the format in place. A copy in which 0.2.0 has frozen entries is [discarded](../earlier-release-states.md).

**Test.** `OutboxStagingTest`.
