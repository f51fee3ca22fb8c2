# Waiting writes of a hot cache key timed out after a step (K26)

`redis-groups` had failed three times with 115 timeouts, and had then passed, without an explanation.

**Symptom.** On 10 cores, the scenario had 8 timeouts of `set`, all on the hottest key. The history shows about 100 writes of that key which began while the replicas were slow.
They ended at a rate of one a second, for a minute, while new writes of the key took 10 ms. In the simulator, 8 of 12 seeds took 31 to 59 s to end such a backlog after a step, or timed out.

**Cause.** A session runs one refused write of a key at a time, and the others wait for its entry. After a step, that write fails with `STALE_EPOCH`, and has no entry.
Each waiting write counted this as a lost round, and one was selected. It slept for its backoff of up to 4 s, and then met the same refusal.

**Fix.** If the selected write ends without an entry, every waiting write runs a round at once. The same seeds end within 0.5 s.

**Cost.** One round for each waiting write after a failure.

**Not shown.** The logs of the three earlier failures are gone. They had the same scenario, and timeouts on a busy machine, so this is their probable cause.
Their other failure, too few stale writes, is a minimum rate that a machine short of CPU misses: 26,548 of 50,000 on 10 cores.

**Test.** `CacheBacklogTest`.

**A remaining tail.** An unrelated write to the simulated disks shifted the random stream, and one of the 12 seeds took 7.3 s. Of 150 seeds, 3 had exceeded the 5 s without that shift, and 6 with it, up to 12.4 s.
A backoff was up to half of the write's whole age, so a write that slow replicas had delayed slept for seconds at its first one. It now grows from the first round that needs it, and ends when the entry changes.
The slowest of the 150 seeds takes 2.3 s, and the median is 0.38 s, as before.
