# A saturated shard answered with timeouts (K18)

From the documents' exception X12, listed by an independent tester (a model) that reviewed them.

**Symptom.** In the simulator, a shard that took 1.2 s for each log entry got 28 writes that each fill one. It acknowledged 13, and 15 ended as
`Unknown` with `TIMEOUT`. None was refused.

**Cause.** Admission limits the bytes that wait, not the time. A slow shard admits more than it can commit within a call's 15 s.

**Fix.** Before each entry, the leader refuses with `OVERLOADED` the foreground commands that have waited for 8 s. They are not in the log, so they had no effect.

**Rejected.** A check at admission misses a burst, which is admitted before anything is late. Plain elapsed time would refuse the backlog of a pause,
which commits at once today. So each entry counts for at most 2 s.

**A regression, repaired.** An independent tester (a model), area core, showed that the rule also refused acknowledgements, so handled messages became dead letters
(`slow-shard-refuses-acknowledgements`). The byte limit had always been able to. A settlement now passes any backlog of more than one entry, and counts against neither limit.

**What remains.** A node so slow that one entry takes several seconds, or that does not read its sockets, cannot be told from a failed one, and its calls time out.
So do the calls of a process that is itself short of CPU. In `overload` and `cache-overload`, on 32 cores, healthy processes got no error but `OVERLOADED`.

**Cost.** A write that would have been acknowledged after 8 to 15 s is now refused.

**Test.** `SaturationTest`, `QueueSaturationTest` and `SlowQueueShardTest`.
