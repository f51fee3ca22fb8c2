# A leader change lost the idle time after the clocks were set back

Found by an independent tester (a model), area storage. Case: `clock-step-delays-message`.

**Symptom.** A message with a delay of 40 s was delivered after 70 s.

**Cause.** While the wall clock is behind the queue time, only writes store the time that passes, and an idle shard has none.

**Fix.** In that state a waiting consumer is woken each second, and its receive stores the time.

**Cost.** One log entry a second for each shard, until the wall clock has caught up. A shard without any consumer still loses its idle time.

**Test.** `MemoryQueueTest.leaderChangeLosesNoIdleTimeAfterClocksWereSetBack`.
