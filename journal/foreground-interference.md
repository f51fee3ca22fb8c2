# What else delayed the foreground in `marketplace`

## Problem

After [idle scheduling](idle-scheduling.md), enqueues and handlers were still above their p99 limit while migrating. Every rollout was above it too,
and some stalled for up to 0.5 s. Separate runs could not rank small changes, because the host's load moves p99 more than they do.

## Method

One cluster ran `marketplace`'s traffic at a fixed budget, and switched between variants every 1.5 to 2.2 s through temporary settings. Each figure is the
median p99, in ms, of 4 to 10 such windows. **Only rows of one table compare,** and differences under about 0.3 ms are noise. The order was fixed, so
a variant can inherit a backlog from the previous one. The temporary settings were a few lines each, and were not committed.

## The disk's interrupt core

Wrong guess: the conversion's CPU time raises p99. With no conversion, `SCHED_IDLE` processes that spun on six cores barely did. Committing every 2 ms in place
of 4 added under one core to the table, yet raised the p99 of *cache* writes, which use neither the table nor the disk:

| No conversion, quiet host | Cache write | Table write | Enqueue |
|---|---|---|---|
| Reference | 1.7 | 7.4 | 6.4 |
| Three cores spinning | 1.8 | 7.5 | 6.6 |
| Six cores spinning | 2.0 | 8.0 | 6.8 |
| An interval of 2 ms | 3.1 | 6.4 | 4.9 |

All of the disk's interrupts go to core 31, and the scheduler uses that core like any other. A web process's cache I/O thread is 70% busy, and falls behind there.

| An interval of 2 ms, busier host | Cache write | Table write |
|---|---|---|
| All cores | 7.9 | 9.9 |
| No process on core 0, as a control | 6.2 | 8.5 |
| No cache node on core 31 | 9.0 | 9.9 |
| No web process on core 31 | 2.5 | 10.4 |
| No process on core 31 | 2.4 | 6.5 |

The benchmarks now run under `taskset`, without that core. This changes the measurement, not the product.

A first spinning test showed great harm, and was wrong: its processes were in another login session, and `SCHED_IDLE` ranks threads only within a scheduling group.

The interval stays at 4 ms, which costs less CPU time. Shortening it only during a backfill would widen the headroom by over 1 ms. That was rejected, because
the gain would come from a baseline that is slower than it need be.

## Variants under conversion

| 250,000 records/s, all cores, quiet host | Table write | Enqueue | Handler | Kept |
|---|---|---|---|---|
| Reference | 9.0 | 8.3 | 9.9 | |
| The queue releases its commands 2 ms after the table | 8.9 | 8.2 | 9.9 | No |
| A: the six nodes release theirs 0.67 ms apart | 8.7 | 7.7 | 9.2 | Yes |
| B: A, and `SCHED_IDLE` for RocksDB | 8.8 | 7.5 | 9.2 | Yes |
| C: B, and for all of the converter's threads | 8.6 | 7.3 | 8.9 | Yes |
| C, and flushes limited to 70 MiB/s a node | 8.4 | 7.6 | 8.9 | No |
| C, and time slices of 0.1 to 0.3 ms for request threads | 8.9 | 7.1 | 9.2 | No |

A raised the cache write p99 from 2.4 to 2.8 ms in that run, which still used core 31. In the next one it made no difference to it.

| Without core 31, a slower host | Records/s | Table write | Enqueue | Handler | Kept |
|---|---|---|---|---|---|
| A | 351,000 | 15.7 | 14.5 | 16.9 | |
| C | 354,000 | 10.4 | 8.3 | 11.4 | Yes |
| C without A | 347,000 | 10.4 | 8.7 | 11.0 | |
| C, and flushes limited to 100 MiB/s | 335,000 | 10.8 | 9.0 | 11.4 | No |
| C, and bulk commands never deferred | 335,000 | 9.8 | 8.0 | 10.6 | No |
| D: C, and a bulk command skips one entry with foreground commands | 322,000 | 9.5 | 8.4 | 10.3 | Yes |
| Never deferred, with a larger budget | 403,000 | 10.9 | 8.3 | 11.8 | No |
| D, with that budget | 399,000 | 9.6 | 8.6 | 10.5 | |
| No conversion | | 7.6 | 6.8 | 8.5 | |

D halves the bulk commands that a shard can commit while every entry has foreground commands. At 400,000 records/s that was not yet the limit.

Wrong guess: pacing the flushes was the next gain. They overlap many slow writes, but a paced flush runs for longer, and p99 did not move.

At 350,000 records/s, an entry with a conversion batch took a median of 2.3 ms to commit and 1.0 ms to apply. One without took 1.9 and 0.3 ms.

## Reads inside log writes

Once the log recycled segments, its median write of 2 KB rose from 30 to 200 us, and the p99 from 0.15 to 1.5 ms. This kernel evicts idle file pages, and must read
a page before it changes a part of it. A write now ends at a page boundary. Alone, that lowered the table write's median from 6.4 to 6.0 ms, and its p99 from 12.0 to 11.3.

## The stall in the rollout

Wrong guesses: a starved compiler thread, the host backing a new JVM's heap, and the history's mapped files. The rollout had nothing to do with it.

In three runs the longest cache reads came 33.5 s after the change began. In the two with a stall, it hit all web processes at once. The cache nodes' collector logs showed why. At 5.45 million entries,
all 512 segments doubled their indexes within 20 s. That filled the old generation of 428 MiB, and all three replicas, which hold the same entries, began a full collection
within 3 s. It took 1.3 to 2 s there, on a host with slow memory.

The segments' load factors now span a doubling, so the indexes grow steadily. The benchmarks' cache nodes also have 4 GiB of heap in place of 3.4. The two were not measured apart.
With both, one run had no full collection, and pauses of 3 to 4 ms in the rollout. Its table write p99 there was 16 ms, against 950 and 1,081 ms in the two runs before it.
`cache-peak` adds no entries, so this does not explain its one stall.

## The budget

The controller ignored how far a window was above its target, and the switch's own seconds. Those slow calls now lower the later target, by at most 0.3 points.
**This was not measured alone.** On a host whose disk stalled often, the budget fell to about 20,000 rows/s and the run was stopped; the compensation may have added to that.

Its baseline was also too high. A fleet that has just started has one quiet period in ten, and the lowest quintile chose the second lowest.

| Full size, quiet host | Upgrade, s | p99 while migrating, over its baseline: table write | Enqueue | Handler |
|---|---|---|---|---|
| Before this entry (e695f98), two runs | 183, 231 | 1.17, 1.19 | 1.20, 1.29 | 1.24, 1.23 |
| The lowest quintile (2802e2c) | 160 | 1.24 | 1.24 | 1.29 |
| The lowest period (a6d5c90), two runs | 166, 203 | 1.11, 1.19 | 1.17, 1.24 | 1.15, 1.21 |

One more run of 2802e2c, on an overloaded host, took about 130 s and read all data back with no violation. Its latencies were not kept.

53832a0 took 340 s on a host that withheld one to two cores, and converted under 11,000 rows/s for 70 s of that. Raising the controller's target once the budget reaches its minimum was considered, and not built.
A forced budget on that machine had raised the cache read p99 to 25 to 32 ms, so the harm there is real, and one incident would have loosened the limit for a whole backfill.

## What remains

- The first 25 s convert about 50,000 rows/s, probably while the new paths are compiled.
- The disk stalls every write for about 50 ms once or twice a minute on some hosts. In the 203 s run, slow writes held the budget near its minimum for 30 s.
- Each compaction of a shard's page keys rewrites all of them, about 75 ms of CPU time for every second flush.
- The log and the flushes write through the page cache. Where the host backs new memory slowly, each of those threads writes only 45 MB/s. Direct I/O was not tried.
  `conversion-rate` there ran at 0.70 times `baseline`'s rate. Returning RocksDB's threads to the normal policy during a run changed nothing. [The cause](flush-backlog.md) was the single flush thread.
