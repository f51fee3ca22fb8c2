# Sustaining the marketplace's load

## Problem

The first run on an idle machine (be0c366) did not sustain the foreground load, before any change: the median latency was
2.3 s, all of it backlog in the load generators. Table nodes used 10 cores for 5,000 writes a second, and queue nodes 3
for 700 messages. The guess had been that only the backfill budget needed tuning.

`perf bench sched pipe` takes 50 us a round trip across two cores of this virtual machine, and 6 us on one. By count, a
Raft round wakes about 14 threads. With 12 loops and 4 I/O threads a node, few wakeups are shared.

## Runs

Full traffic, 1 to 6 million rows, **one run each**, on a host whose other load varied. Most rows change several things,
so they do not show what each change gains alone; the time did not allow that.

| Variant | Cache read p50 / p99, ms | Table cores |
|---|---|---|
| be0c366, ZGC | 2,408 / 5,210 | 10 |
| The same with G1, a 5 ms pause goal and huge pages | 3,392 / 4,686 | 10 |
| 40f466b, Shenandoah, 1 I/O thread and 2 Raft loops a node | 832 / 5,407 | 5, at half the throughput |
| Also coalesced wakeups, and 3 I/O threads an application instead of 2 | 1.4 / 635 | 6 |
| 94aa769 (coalescing, 4 loops, one timeout timer a connection), G1 | 1.7 / 37 | 8 |
| The same with the parallel collector and 1 I/O thread on table and queue nodes | 1.0 / 6.7 | 7 |
| 977a546 (lossless converters, longer warm-up), full data | 0.9 / 4.8 | not recorded |

- **Coalescing.** A busy I/O loop sleeps up to 150 us outside its selector. No other interval was tried.
- **Timeout timers.** Scheduling and cancelling one per call was over 6% of an application's CPU time.
- **Collectors.** G1 with its default goal paused some nodes for 65 to 160 ms. The parallel collector with a fixed young
  generation paused every process for 3 to 8 ms. Its cost is full collections: about 200 ms each in one process of the
  full run. The benchmark scenarios use it. ZGC stays the default, and was not measured again after the other changes.
- **Undeclared lossless converters.** Without `declareLossless`, a put of an old-version row reads it and writes on its
  revision, and the hottest key's writers starve: table write p99 was 3.1 and 4.4 s before the switch. The example now
  declares it. A lossy change with a key this hot still has that problem.
- **Batch size.** At a fixed budget of 1 and 64 KiB, the table converted 90,000 to 140,000 rows/s. The least batch is now
  192 KiB; a budget of 2 gave 220,000 to 435,000 rows/s.

Three of these overloaded runs reported P2 violations (10 and 1 on be0c366, 2 on 94aa769 with G1). Their descriptions
were not kept. An earlier overloaded run's were cache reads that missed an acknowledged entry. No later run had one, but
the G1 run was not repeated.

## What remains

- Table nodes: RocksDB point reads 15%, seeks 14%, writes 9%, flushes 10%. About a quarter of the point reads are of
  counters that could stay on the heap.
- Applications: the top frames are first accesses to objects that another thread wrote, as the replies of one quorum
  arrive on different I/O threads.
- A reader that misses a hot key reads the cache twice, reads the table and fills each replica, even if another
  reader's fill is in progress.

## The worker's I/O threads

`conversion-rate` used 11 of 32 cores, and its worker had one I/O thread. The guess that this thread was the limit was
mostly wrong: five threads, together with a 4 GiB heap on table nodes, gained 11%, and cost about 10% more CPU a row.
Raising `marketplace`'s least budget from 2 to 3 shortened the queue's conversion from 39 to 26 s, but the table's took
126 s instead of 109 s. That run had a busy host, so whether 3 is better than 2 is unknown.
