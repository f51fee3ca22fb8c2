# A leader change lost the idle time after the clocks were set back

Found by an independent tester (a model), area storage. Case: `clock-step-delays-message`.

**Symptom.** A message with a delay of 40 s was delivered after 70 s.

**Cause.** While the wall clock is behind the queue time, only writes store the time that passes, and an idle shard has none.

**Fix.** In that state a waiting consumer is woken each second, and its receive stores the time.
Without a consumer, each follower measures the time since the last command, and adds it once it leads (`LeaderClocks`). A periodic write was rejected, since it needs a read of every idle shard.

**Cost.** One log entry a second for each shard, until the wall clock has caught up. A queue command grows by about 20 bytes after a leader change. If the new leader has restarted too, it has only the wall clock for the time before its start.

**Tests.** `MemoryQueueTest`: `leaderChangeLosesNoIdleTimeAfterClocksWereSetBack`, `leaderChangeLosesNoIdleTimeOfShardWithoutConsumer`.
