# Keeping the backfill away from the table's reads and writes

## Problem

In `marketplace`, the table write p50 / p99 went from 6.8 / 16 ms to 22 / 620 ms while migrating, and the table
nodes took 7 cores before the change began. The limit is 1.2 times the baseline.

## How the figures were taken

Scaled scenarios on 6 cores of a shared 32-core virtual machine, at a load average of 50 to 135, with
async-profiler on one node. **Each figure is one run.** Other work shared the disk and the caches, so wall times and
p99s vary by a factor of two or more between equal runs. Shares of a profile and counts are more reliable.
Full-size figures are in [benchmarks](../docs/benchmarks.md).

## Wrong guess: scans and packing block the loop

They already ran on background threads. The stalls had four other causes.

1. **One write sent a whole batch down the per-record path.** Any write in the batch's range since its scan did, even
   to a hot row that was already converted. Each replica then looked up, unpacked and rewrote about 800 rows on the loop.
2. **An update unpacked its page** into about 32 keys, which flushes and compactions then rewrote.
3. **A read waited for the entry in flight.** MicroRaft has one unanswered request for each follower, and a follower
   answers after its fsync. So each read also waited for any bulk entry, and woke both followers' loops.
4. **One I/O thread** parsed and serialized every batch. The transport now does that on other threads.

## Storage changes

| Change | Measured | Before | After |
|---|---|---|---|
| Drop the changed rows from the batch (`SpanReplacement`) | Full batches on the per-record path, of about 3,900 | Not counted | 0 |
| A row's own key hides its page copy | Flush and compaction samples at 2,500 writes/s | 337 of 5,561 | No flush in the window |
| Merge small writes on the heap (`BufferedStorage`), with the above | Samples that store a command, at 1,200 writes/s | 344 | 134 |
| Cache counters and hot rows; remember a transaction's reads | Samples in `RocksDB.get` | 570 | 350 |
| The last three together | Samples that apply commands | 1,397 | 1,053 |

Rewriting the page without the updated row would have kept layout version 1. It was not built: it writes 5 KB for each
first update, and blob garbage collection is off, so updating every row would leave about 16 times the data on disk.

A delete still unpacks its page, because otherwise deleted rows would never release their space.

The first cache scanned all its entries through two references for each range deletion: 0.18 ms of a batch's 0.93 ms.

CPU time on the loop for each command and replica, before that fix, median / p99 in ms: a commit 0.14 / 0.56 before the
change and 0.18 / 0.73 during it; a conversion of 192 KiB 0.93 / 1.4; completing 40 invalidations 0.46 / 0.83. The first
conversions after the switch took up to 16 ms, in code that was not compiled yet.

## Replication changes

2,500 writes and 2,500 reads a second saturated the six cores. Medians in ms:

| Variant | Read | Write | Cores of a node |
|---|---|---|---|
| a6a52c4 | 13.7 | 18.6 | 1.18 |
| The storage changes, and reads confirmed by one peer's I/O thread | 5.9 | 13.7 | 1.08 |
| Also entries aligned to 2 ms | 4.5 | 11.8 | 1.13 |
| Also one connection for each peer in place of four | 2.2 | 7.1 | 1.19 |
| The same, aligned to 1 ms | 3.0 | 7.7 | 1.22 |
| The same at 2 ms, with 2 loops in place of 4 | 2.4 | 7.7 | 1.15 |

The load average fell from 95 to 60 between the third and fourth rows, which explains part of that step.

Wrong guess: alignment would halve the CPU time. At 1,500 writes a second, a node took 1.02 cores without it, 1.11 at
1 ms and 0.94 at 4 ms, with median writes of 7.2, 4.5 and 6.7 ms. A starved node batches by itself, and spends any saved
time on smaller rounds. **The gain of the 1 ms interval is within this noise.**

A leader lease would remove the read's round trip, but reads would then depend on clocks.

An entry with foreground commands holds one background batch, not five. That was not measured alone.

## Second attempt: fewer rounds

Wrong guess: latency needed more loops. `b13ba17` gave each group its own, so that a batch would block one shard and not three.
But a full run on an idle machine, just before that commit, showed that CPU was the limit: the table still took 7 cores, and the queue
2.2 for about 2,000 commands a second. That is about 1 ms of CPU for each round, and nearly every command had its own.

`0f1e8e9` changed five things together:

- The interval is 4 ms. It applies only while most of a node's commands overlap, so a sequential writer does not wait.
- A deferred command does not wake its loop.
- The groups of one leader share a loop, so their entries travel in one packet and wake one thread.
- The log writer starts after the loop's queued appends, so one fsync covers them.
- A follower applies committed entries after those appends, during the fsync.

Samples of one node without JIT compilation, at 2,500 writes and 300 reads a second:

| Variant | Samples | Median write, ms |
|---|---|---|
| 1 ms, a loop for each group (6 on these cores) | 3,970 | 12.0 |
| The five changes, one loop for each leader | 3,310 | 7.0 |
| The same with two loops for each leader | 4,000 | 8.8 |

The groups that a node leads have two loops, because they also serve reads; the others have one for each leader.
The wait adds 2 ms to the mean write of a busy node, before a change as well as during it, so it also widens the limit
of 1.2 times the baseline by up to 0.8 ms.

Sending to the second follower only every few intervals would save about a third of the fsyncs. It was not built,
because each write would then wait for two particular disks in place of any two.

## Reads

`marketplace` makes about 10,000 reads of cold rows a second. Samples of one node without JIT compilation, at 6,000 uniform reads a second:

| Variant | Samples | Median read, ms |
|---|---|---|
| Two I/O threads, which coalesce wakeups for 150 us | 2,700 | 1.18 |
| One I/O thread | 2,250 | 1.15 |
| One, with no coalescing | 2,570 | 0.79 |
| One, with 500 us | 1,600 | 1.98 |

So a read costs about 0.27 ms of CPU over the cluster, half of it on I/O threads, and **is not well under 1 ms** on this machine.
Reusing page iterators, with a one-level index for page keys, lowered the page lookup from 43% to 37% of the loops' time.

## The disk

A thread synced 500-byte writes (median 0.35 ms) beside these operations on a 16 MiB file, ten times each. The file
system is ext4 with `discard`, on a virtual disk.

| Operation | Its time, ms | Longest sync beside it, ms |
|---|---|---|
| None | | 0.5 to 2.5 |
| Write new blocks, then sync | 25 to 86 | 7.9 to 11 |
| The same, synced every 256 KiB | 55 to 91 | 0.8 to 3.6 |
| Overwrite, then sync | 10 to 14 | 5.3 to 7.6 |
| Delete | 4.4 to 7.8 | 1.4 to 6.2, mostly 3.5 |
| Truncate by 1 MiB at a time | 10 to 25 | 1.0 to 3.3, mostly 1.4 |

So RocksDB now has one flush thread, waits for each 256 KiB, and deletes files a mebibyte at a time. One thread
flushes about 350 MB/s, and 16 million rows at 530,000 a second on one node caused no write stall.

## The first batches

The first seconds of a change had write p99s of 160 to 200 ms. A node now converts 300 synthetic batches on the heap when it
starts, which takes about a second of one thread (`ConversionWarmUp`). A table node then loads 23 classes during a change, not 85.
Its effect on latency could not be separated from the noise, at a load average of 170.

Class loading is probably not the main cause: in one log it took only 8 ms of the loop. With background threads at `nice 19` on four
saturated cores, `-Xlog:safepoint` showed waits of up to 857 ms to *reach* a safepoint without the warm-up, and one of 228 ms with it. Every
thread of the JVM waits meanwhile, presumably for a descheduled background thread. Of 71 waits of 10 ms or more, 70 were for the
periodic `Cleanup` safepoint. The conversion also fell below 3,000 rows a
second. RocksDB's threads keep their normal priority, because they hold locks that writes need.

## What remains

- The shards fill their memtables together, so their flushes come in one burst every few seconds. RocksDB's self-tuning
  rate limiter was not tried: it rises only while it is drained in 90% of its intervals, which a thread that also
  waits for the disk may never reach.
- A row in a page costs a seek, a blob read and a decompression on each replica, about 0.1 ms with cold caches and
  8 to 15% of a node's CPU time. It is the largest single cost. About a fifth of the time is in the kernel's scheduler.
