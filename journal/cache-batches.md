# The cache's CPU time per operation

## Problem

At 50,000 operations a second, an application spent 36 us of CPU time on each. An operation was three RPCs a round, each with its own
future, task and frame, and the three replies arrived on different I/O threads. The top frames were first accesses to another thread's objects.

## Changes

One client JVM against three replicas, 80% sets, Zipf keys, 5 cores of a busy machine. Each cell covers two or more 3 s intervals.

| Client | CPU us per operation at 50,000/s | At saturation | Operations/s at saturation | Allocation, KB |
|---|---|---|---|---|
| One RPC per command (d4454c8), 3 I/O threads | 29-34 | 23-24 | 93,000-106,000 | 9-10 |
| The same, 1 I/O thread | 23-25 | 22 | 53,000-56,000 | 9-10 |
| Batches (74dad47), 3 I/O threads | 22-25 | 12-13 | 160,000-165,000 | 6-6.6 |
| The same, 1 I/O thread | 13-15 | 11-12 | 75,000-88,000 | 6-6.4 |

The three replicas together went from 15 to 10 us an operation at saturation. A batch is whatever was issued before the I/O thread next
runs, so it adds no wait. Allowing one batch in flight would give larger ones, but adds up to a round trip to every call, and was not built.

Keeping a group's three connections on one thread would save the wakeups, but limits a process to the rate of the last row, less the time of
the application's callbacks. It was not built.

In the reduced `cache-peak` of [cache-write-order.md](cache-write-order.md), one run each, the baseline p99 of reads and sets went from
7.4 and 8.9 ms to 2.8 and 3.2 ms, and the application from 36 to 27 us an operation. Of those, 44% are now system calls: sleeping and
waking 22%, sending 16%. They depend on the number of I/O threads and the coalescing interval, not on the rate.

An operation then still passed through eight stages of futures, and completing them was 13% of the I/O threads' time in `marketplace`: the
calling thread had written each one. Now the deadline, latency and error mapping are one object, and a command has handlers instead of stages.
With 30% sets at saturation, that alone took the client from 8.9-9.2 to 5.4-7.9 us an operation, on a machine whose other load varied.

Wrong guess: a profile charged 16% of a replica's time to a map lookup in the fence check. With that method not inlined, the same samples
moved to an unrelated lookup, so they were misattributed. `CheckCostBenchmark` measures the checks directly.

Batching first broke the replay of invalidations under TLS, because the one method did not admit the coordinator. A run on separate
machines found it; no test on one machine did.

## A paused replica

`cache-faults-at-peak` with one application, 33,000 reads and 8,400 sets a second, on 5 cores of a busy machine. One run each.

| Longest request, ms | During a 5 s pause | After it | After a kill |
|---|---|---|---|
| Every batch goes to the paused replica | 214 | 178 | 29 |
| After 1,024 unanswered batches it gets only the writes, 60 to a batch (1009906) | 24 | 22 | 22 |

The remaining 24 ms are the wait for a third reply before the replica counts as silent. Sending it nothing would be simpler, but then a
long garbage collection would leave entries on two replicas.

## The sweep

- **Each replica's copy was converted separately.** The driver now offers a converted batch to all three replicas, and each replica
  scans its segments in another order. For 1 million entries, the converter handled 1.03 million records instead of 2.75 million.
- **A scan held a segment's lock while it listed 10,000 keys**, then sorted them and looked each up again. Entries only move forwards in the log,
  so the cursor is now a log address. The lock is held to copy one 64 KiB chunk, and the counts skip a finished segment.
- **A rollback of 60,677 entries scanned all 5 million**, and took 7.1 s. Each chunk now records the versions that it has held, and an entry
  that changes its version moves to the end of the log, so the scan skips the other chunks.
- **A conversion rewrites every entry**, so the collector had to copy the whole cache out of the young generation. Chunks now lie outside
  the heap and are reused. This was not measured alone.

Together with the batches and a faster JSON codec, conversion in the reduced `cache-peak` took 10.8 s instead of 24.3 s. On one replica with
5 million entries and no network, scanning costs 0.33 us and replacing 0.7 us an entry, and memory grows by 8% for values that grow by 7%.

| Operation, on a busy machine | p50 | p99 | p99.9, us |
|---|---|---|---|
| Replace one entry, with compaction (one lock) | 0.5 | 1.7 | 12 |
| Copy a chunk (one lock) | 15 | 81 | 387 |
| Raise the fence (512 locks in turn) | 12 | 75 | |
| Count (512 locks in turn; moved off the I/O threads) | 88 | 1,270 | |

## The cost of the checks

`CheckCostBenchmark DIRECTORY 30`, in the tests of `cli`, alternates 100 ms intervals with and without the version and fence checks. One run
on five busy cores (2403999), with 95% confidence intervals, is too noisy to decide the limit of 3%:

| Cache set | Cache get | Table put | Table get | Enqueue |
|---|---|---|---|---|
| 7.3 +- 5.9% | 3.1 +- 7.3% | 2.3 +- 4.4% | -1.4 +- 2.4% | -1.5 +- 4.8% |

## An idle client

`ClientBenchmark CLUSTER_FILE 1`, three runs, after using all three stores on nine nodes: 3 more threads, 2.8 MiB of heap, 0.7 MiB of
buffers and 17 MiB of classes and compiled code. That excludes the application's format and its codec, which were loaded before.
