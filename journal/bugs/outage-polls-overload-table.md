# A large fleet overloaded the table when it lost the coordinator

Found by a run of `barrier-latency-19700` on d338818d, on an otherwise idle machine (K25). 0.2.0 has the same code.

**Symptom.** Within a second of the first sessions losing the leader, table writes and cached reads were refused with `OVERLOADED`. The applications logged 744,000 failed polls in about 40 s.

**Cause.** Without a leader, every session with a cache binding polled the table ten times a second for invalidations: 197,000 requests a second. So a coordinator outage became a table outage, against P8.

**Fix.** The leader's responses carry the number of members. Above 128, a session polls only while a random draw includes it, and draws again every five polls of a shard.

**Cost.** A protocol field. The leader does not know which members declare a binding, so where few of a large fleet do, the replay for a writer that crashes during the outage takes longer.
A process that a shard admitted during the outage knows no count, and always polls.

**Test.** `CacheBindingTest.boundsPollsOfLargeFleetWithoutCoordinator`.
