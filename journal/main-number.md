# The main number on the way to 0.4.0

## Problem

`marketplace` had no valid result. These are the comparisons on a quiet machine with 32 cores, in the order in which they directed the work. Each has three alternating runs of both sides, with all of the traffic, random seeds,
a baseline of 12 to 15 s, a shortened redeployment and no final read of the data. "Wait" is the time for which the processors of a run waited for the host, in total. Latencies are the p99 of cache reads in ms.

| Commit, data | Variant | Wait, s | Upgrade, s | Baseline cores | Baseline | Rollout | Migrating | After the contract |
|---|---|---|---|---|---|---|---|---|
| 3564c3d1e, a quarter, unthrottled | ZGC | 127, 3, 58 | 33, 30, 35 | 19.4, 18.2, 19.1 | 11.3, 4.8, 6.9 | (*) | 36, 41, 13 | 5.9, 6.4, 21 |
| | G1 with huge pages | 29, 4, 4 | 38, 35, 34 | 17.8, 17.7, 17.8 | 4.1, 4.1, 4.5 | (*) | 28, 11, 17 | 12, 5.8, 10 |
| 457695edb, a quarter | The first new controller | 1,113, 17, 8 | Two stopped unfinished; 86 | 18.7 | 4.8 | 383 | 6.4 | 7.8 |
| | Unthrottled | 4, 10, 7 | 32, 32, 28 | 18.6 to 18.9 | 4.7 | 4,817, 330, 352 | 5,079, 69, 53 | 2,703, -, 15 |
| 6eff40849, an eighth | 12 compiler threads | 125, 9, 3 | 32, 31, 63 | 18.5, 17.5, 16.4 | 5.5, 4.4, 3.9 | 102, 39, 40 | 30, 6.5, 4.9 | 8.8, 7.2, 5.8 |
| | 2 compiler threads, the default | 4, 5, 2 | 27, 20, 28 | 16.8, 16.9, 16.2 | 4.6, 4.3, 3.8 | 19, 16, 17 | 6.1, 7.4, 6.0 | 6.0, 5.6, 5.2 |

(*) All web processes were replaced at once, to save time. They fell 2 to 4 s behind.

No run had a violation or an error, and none met the p99 limit.

## What they showed

- **One thread limits a web process.** Its cache I/O thread was 83% busy in the baseline, and enqueues and puts waited behind it. A cold JVM saturated it. With the replies handled on other threads it is still 70% busy.
  A guess that the rollout's harm was only contention between builds was wrong: the [sequencer](cache-sequencer.md) alone made the rollout worse, and one run collapsed.
- **Fewer compiler threads halve the rollout's p99,** from 39 to 17 ms, and cost the redeployment nothing. The limit there is about 6.
- **G1 saves half a core,** far less than the 18% that 12 cores had suggested.
- **The conversion is limited by more than its budget.** In two of the last three runs the budget reached its maximum, yet the table converted 90,000 to 160,000 rows/s, with 8 cores idle. Unthrottled, the converter's threads ran for 3 cores and
  waited for 7.6: threads under `SCHED_IDLE` do not find the idle cores ([idle scheduling](idle-scheduling.md)). With no traffic, the rate fell from 1.2 to 1.0 million rows/s, probably for that reason.
- **The one run that kept the migrating p99 near its limit took 63 s for an eighth.** The median rises by 0.3 ms at 7 more busy cores, so the processors' shared caches or sibling threads probably set a floor. That was not measured.
- The phase after the contract lasts only 10 s, so one second of steps decides its p99.

## At full size

These runs have the whole scenario and default settings, on the same kind of machine. They did not alternate with another build, so they are a breakdown and no speed claim.
Latencies are again the p99 of cache reads in ms. No finished run had a violation or an error, and one was valid.

| Commit, data | Wait, s | Upgrade, s | Baseline cores | Baseline | Redeployment | Rollout | Migrating | After the contract |
|---|---|---|---|---|---|---|---|---|
| 79d7aead3 | 452 | Stopped at 690 s of the run, with a quarter of the rows left | | | | | | |
| | 20 | 235 | 17.3 | 4.3 | 5.0 | 11.8 | 4.8 | 7.6 |
| | 9 | 197 | 16.5 | 3.9 | 5.1 | 9.0 | 5.1 | 6.4 |
| af43408b, an eighth | 1,684 | 37 | 16.2 | 110 | 59 | 795 | 56 | 6.8 |
| 11011034, an eighth | 32 | 22 | 15.7 | 9.0 | 4.3 | 5.1 | 6.5 | 4.0 |
| 59650db2 | 12 | 166 | 16.4 | 8.1 | 4.0 | 5.3 | 4.3 | 3.3 |
| 4dfb85a1 | 683 | 194 | | 10.3 | | 4.2 | 4.3 | 3.6 |
| b590dafe, seed 190929036 | 23 | 166 | 16.9 | 3.6 | 3.5 | 4.1 | 3.9 | 3.7 |
| Seed 2404729696, **valid** | 54 | 116 | 16.7 | 3.3 | 4.3 | 3.8 | 3.8 | 3.7 |
| Seed 1321513161 | 75 | 129 | 17.1 | 3.6 | 3.6 | 3.6 | 3.6 | 3.7 |

- **Most of the rollout's harm was contention between builds after all.** It fell from 9 to 5 ms when builds with equal fields began to share a writer version ([rollout cost](rollout-cost.md)).
- **A fix for one phase broke the baseline.** Heaps that no longer shrink halved the collections during a conversion, and the baseline's p99 doubled. Three bursts, one in each web process, held 62% of its slowest calls.
  The first guess was long pauses. Local logs showed the young generation doubling once, after which the request threads touch 450 MB of new memory. It now has a fixed size, and the last three baselines had no such rise.
- **A busy host still stalls a change.** With 452 s of wait, the table's budget stayed near 0.2 of 8.
- The traced runs sample every thread and log safepoints, which the untraced runs of 79d7aead3 did not.

## Against 0.3.0, alternating

0.3.0 does not finish the full size within a 15-minute run, so this has an eighth of the data and all of the traffic. Each commit ran its own `marketplace.yaml` with the three record counts divided by 8.
0.3.0's `pairedWindow` loop was replaced by a sleep, since 0.4.0's file has none. Seeds 1 to 3, on 32 cores, in this order:

| Commit | Wait for the host, s | Upgrade, s | Cache write p99, ms: baseline, rollout, migrating, afterwards | Verdict |
|---|---|---|---|---|
| bd97487d | 5,098 | 257 | 4,981, 5,145, 1,016, 197 | Its own check passed, but that baseline is useless |
| 86b2593d | 8 | 32 | 4.4, 5.2, 6.1, 4.4 | Invalid while migrating |
| bd97487d | 4 | 74 | 5.6, 49, 8.0, 8.2 | Invalid in every phase |
| 86b2593d | 3 | 42 | 4.1, 5.0, 4.9, 4.3 | Valid |
| bd97487d | 6 | 71 | 6.0, 78, 8.1, 38 | Invalid in every phase |
| 86b2593d | 3 | 17 | 4.0, 5.1, 6.9, 4.6 | Invalid while migrating, and for consumes in the rollout |

- **The only valid run is 1.7 times as fast as 0.3.0's two undisturbed ones,** which were far over the limit. The medians differ by 2.3 times, but the faster runs bought their time with latency.
- **We had expected 141 to 185 s from 0.3.0,** as measured before. Those runs had the paired stops. Half of its time disappears without them, more than the fifth that the stops last, and why was not traced.
- The spread of 17 to 42 s is the budget's first 20 s ([switch transient](switch-transient.md)).

## Other workloads at full size

These scenarios had not run on 32 cores since the controller was replaced. One run each of 86b2593d with seed 1; the processors waited 1 to 35 s. docs/benchmarks.md has the figures.

- **The gains are specific to lossless changes.** `marketplace-aged` has a quarter of the records, takes 94 and 100 s, and has a cache write p99 of 103 ms in the rollout, against 5.2 in the redeployment.
  Its builds cannot share a writer version, which is the probable cause ([rollout cost](rollout-cost.md)). While migrating, the budget does not keep the limit either.
- **Its first run had 11 violations, whose kind the run did not print.** A second run had one: a miss 14.7 s after the set. The scenario's cache is too small on purpose, and permits misses after 15 s. Its miss ratio was 11% in both runs,
  against the 5% that it copied from `slow-machines`. So entries with residuals probably shorten the cache's retention below what the scenario assumes. That was not shown, and neither limit was changed.
- **Staging does not catch up in a rollout of five minutes.** `marketplace-apply` was stopped after 860 s of the run. The table's check then ran at 34,000 to 112,000 records/s, limited by the clients' latency, with 16 cores idle.
  So the target of a 5 s wait is far away, although an eighth of the data with a sixth of the cache traffic had met it.
- `rollback-time` and `node-faults-at-peak` meet their targets. `cache-peak` converts with no visible harm, but its baseline is above the limit, and no adjacent run of 0.3.0 was made.

## ab030ac1 against 86b2593d, alternating

Full size, default settings, one seed for each pair. ab030ac1 adds [the hold after a switch](switch-transient.md) and [shorter pauses](rollout-tail.md). No run had a violation or an error. Latencies are the p99 in ms of cache reads, cache writes and table writes.

| Seed | Commit | Wait, s | Upgrade, s | Baseline | Migrating | Consumes: redeployment, rollout | Result |
|---|---|---|---|---|---|---|---|
| 48201 | 86b2593d | 431 | 140.7 | 11.0, 17.3, 41.2 | 4.4, 5.9, 12.1 | 36.6, 28.7 | Invalid: baseline |
| | ab030ac1 | 30 | **168.1** | 3.3, 4.6, 10.0 | 3.7, 5.1, 10.8 | 11.1, 13.1 | **Valid** |
| 48202 | 86b2593d | 174 | 190.1 | 5.9, 8.1, 16.1 | 3.7, 5.1, 10.8 | 27.1, 15.9 | Invalid: baseline and redeployment |
| | ab030ac1 | 86 | 103.2 | 3.9, 5.2, 11.6 | 3.8, 5.4, 11.2 | 21.8, 14.1 | Invalid: redeployment |
| 48203 | 86b2593d | 3,505 | 179.7 | 34.6, 55.0, 142 | 46.6, 74.2, 130 | 190, 242 | Invalid: every phase before the contract |
| | ab030ac1 | 23 | **171.8** | 3.2, 4.3, 9.7 | 3.6, 5.0, 10.6 | 11.9, 12.3 | **Valid** |

**The comparison shows nothing,** because the host disturbed all three runs of 86b2593d. Both quiet runs of ab030ac1 were valid, where those of b590dafe had failed in the rollout; two runs do not establish that.
They are slower than b590dafe's valid 116 s, and as slow as its 166 s with the same wait. The new hold costs about 5% in the model, and a larger cost here is not excluded.

## Next

- **The controller leaves about half of the margin unused.** The valid runs raised the p99 of cache reads by 0.4 ms and of writes by 0.5 and 0.7, at 240,000 records/s. The run of 103 s had 390,000 records/s and a p99 only 0.1 to 0.4 ms higher.
  Which signal limited them is unknown, because these runs had no trace. In traces at half of the data it was most often the p90 of cache writes, or table reads, which the scenario does not judge separately.
- 75 s needs 550,000 records/s, and so also [less CPU time](time-breakdown.md#the-harm-of-a-rate). The traffic still takes 16 to 17 cores.
- Consumes pass the rollout narrowly. The expand and a worker's first collection [remain](rollout-tail.md).
- With no traffic the conversion uses 10 of 32 cores. That was not investigated.
