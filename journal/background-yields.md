# Which part of a conversion delays requests

## Problem

At 200,000 records/s and three more busy cores, the cache read p99 rose by 1.2 to 1.9 ms with ten cores idle. The suspects were the converter threads, the nodes' bulk threads, collections and the disk.

## Method

`marketplace`'s traffic ran with no change, beside a C program whose load changed every 0.5 s, in the same scheduling group. One run on 32 cores, on a host with much steal time; each figure is the median p99 in ms of about 20 slots.
A unit of work takes about 3 us and writes 2 KiB of new memory.

| Load | Thousand units/s | Cache read | Cache write | Table write | Enqueue |
|---|---|---|---|---|---|
| None | 0 | 4.2 | 5.5 | 11.1 | 8.4 |
| 6 idle threads that yield every 50 us | 848 | 4.1 | 5.6 | 11.5 | 9.0 |
| The same, pinned | 797 | 4.2 | 5.3 | 10.6 | 8.7 |
| 12 | 1,391 | 4.0 | 5.0 | 10.4 | 8.7 |
| 12 that write no new memory | 1,433 | 4.0 | 5.4 | 10.5 | 8.7 |
| 12 that sleep in place of yielding | 850 | 4.3 | 5.8 | 10.6 | 9.0 |
| 32 | 1,983 | 4.0 | 5.2 | 10.2 | 8.8 |
| 4 normal threads that yield | 956 | 4.4 | 6.2 | 11.0 | 9.6 |
| Normal threads in bursts of 2 ms | 255 | 4.3 | 6.0 | 11.8 | 9.6 |
| The same with a yield every 100 us | 245 | 3.7 | 4.9 | 10.6 | 8.2 |
| Synced writes of 128 KiB, about 150 MB/s | | 4.2 | 5.8 | 11.6 | 9.1 |

Differences under about 0.4 ms are noise. A local run on 10 cores had the same order for the two kinds of burst.

**Wrong guesses:** idle threads keep a processor from pulling waiting requests; the converters' garbage evicts the requests' data from the shared cache; pinning would help. Even 32 idle threads did no harm.
A quarter as much work in bursts did, and the nodes scanned, checked, copied and sent each batch in such bursts.

## Changes

| Change | Gain by itself (local, one run each) |
|---|---|
| A scenario's worker has only the options of `phasegate worker`. It had also had the nodes' pause goal, which shrank its young generation to 35 MB | Its pauses took 1.9% of the time in place of 4.3 to 4.7%, and overlapped 6% of the slowest 1% of reads in place of 12 to 22% |
| A node's heap does not shrink. A queue node's had fallen to 62 MB | 12 pauses of the queue nodes in a conversion, in place of 62 |
| Scans, the checks of staged pages and the bulk I/O thread yield every 50 us, and a large frame is sent in slices of 128 KiB | At 300,000 rows/s, waits of over 0.5 ms of the cache's request threads behind those threads: 3.5 ms a second in place of 27, of 260 to 290 in all. The host's noise hid the effect on p99 |
| Survivors are promoted after two collections | A queue node's pauses at 15 MB live: 3 to 5 ms from the fourth on, in place of 12 to 19 ms until the fifteenth |

**The heap that does not shrink first made things worse.** A small heap had promoted the start-up objects within seconds. With rare collections they stayed in the survivor space, and a table node's pauses took 18 to 25 ms in place of 7.
One run on 32 cores failed its baseline's limit through such pauses. The last row is the correction.

## What remains

- A shard's loop applies a staged batch of 280 page references in about 1.2 ms, on each replica, and cannot yield without delaying its own commands. It is now the largest cause of long waits that a conversion adds. Such a batch now bypasses the write buffer's tree, whose gain was not measured.
- The table nodes' optimizing compilers took 0.5 cores for the first 20 s of a conversion, as normal threads.
- A converted record costs the worker 4.5 us, and the nodes about 2.5 us for a row.

## The cost of a record afterwards

`conversion-rate` with 12 million rows on 10 cores (local, one run) converted 900,000 rows/s, and 103,000 for each CPU second. In us for each row:

| Converters | Worker's collector and I/O | Table: Raft, attachments and apply | Scans | Table's I/O | All compilers | Coordinator and idle nodes |
|---|---|---|---|---|---|---|
| 3.7 | 0.35 | 1.5 | 0.5 | 0.9 | 1.65 | 0.55 |

Zstandard is 37% of a converter's time, and the kernel 14%. The compilers' time does not grow with the data, so 30 million rows should reach about 115,000. The target of 150,000 is not shown.
Nothing in the converter was changed: its profile has no method above 9% outside Zstandard.

Other scenarios, once each on those cores, with default budgets and no violation or error. They are smaller than their files, so they meet no target:

| Scenario | Size | Result |
|---|---|---|
| `rollback-time` | A fifth of the data and traffic | The rollback took 2.4 s |
| `old-backlog` | 2 million messages, all of the traffic | Converted in 6.5 s on saturated cores, then drained and read back |

## A young generation that grows

With the heap that does not shrink, two baselines on 32 cores failed through exactly three bursts, one for each web process, 20 to 30 s after its start. Its request threads took more CPU time then, with no long pause and no compilation.
A local log shows a web process's young generation growing from 468 to 919 MB after some collections; the heap that shrank had kept it at 485 MB. These virtual machines back new memory at about 400 MB/s.
So the young generation now has a fixed 30% of the heap. **The cause is inferred, and the correction had no run when it was made.**

## On 32 cores afterwards

`conversion-rate` at 4dfb85a1 (one run) converted 1.0 million rows/s and 100,000 for each CPU second, so the estimate of 115,000 above was wrong. It used 10 cores, and its 16 converter threads 5.9. Ten local cores had nearly the same rate,
so neither the idle policy nor CPU time is the limit. The attachments' sync for each 128 KiB is the first suspect, and was not tested.

With the fixed young generation, one baseline lost 7 cores to the host, and the next three were within their limits.
`marketplace-apply` passed on 10 busy local cores with an eighth of the data and a sixth of the cache traffic. Its wait after the rollout was 4.9 s for the table, 3.5 s for the queue and 12.1 s for the cache.
