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

## Next

- **The p99 of consumes in the rollout decides validity:** 15.7, 13.8 and 13.4 ms, against about 13.3. The valid run passed because the host slowed its redeployment. The suspects are a worker's 750 registrations, and its pauses of 80 ms.
- The third run left most of its margin unused while migrating, so the controller's estimate of the quiet p99 is probably too low. The clients measure about 2.5 ms where the scenario measures 3.6.
- Applying a staged batch occupies a shard's loop for 1.2 ms. With no traffic the conversion uses 10 of 32 cores.
- The traffic's 17 cores did not fall, although each local change saved CPU time ([foreground latency](foreground-latency.md)).
