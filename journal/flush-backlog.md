# The flush backlog in `conversion-rate`

## Problem

On a host that supplies new memory slowly, `conversion-rate` ran at 0.70 times the rate of `baseline`. [The first guess](foreground-interference.md#what-remains) blamed the host alone.
It was a regression.

In a profile of one table node, 73% of the log thread's samples and 68% of those of RocksDB's threads allocated file pages. The log should allocate none, because it
recycles its segments. It had about 115 of them in place of 32, and its first segment stayed for 20 s and more at a time.

A segment is deleted once every shard has flushed it. Since [the change to one flush thread](table-isolation.md#the-disk), and then to 64 KiB writes, a node flushed about 130 MB/s, and 45 MB/s
into new memory. The log's explicit flushes waited behind that backlog, four at a time. `baseline` has more flush threads.

## Options

30 million rows. **Each row is one run,** unless it has several figures, and the host's load varied between them.

| Variant | Rows/s | Most log segments seen | Kept |
|---|---|---|---|
| f4710f2 | 558,000; 374,000 with the profiler | About 115 | |
| Direct I/O for flushes and compactions, in 1 MiB writes | 631,000 | 77 | No |
| A: segments are deleted on their own thread (c28dc9c) | 651,000 | 128 | Yes |
| B: A, and the explicit flush may stall writes | 711,000 | 72 | No |
| B, and always three flush threads | 1,189,000 | 56 | No |
| B, and up to four threads during a backlog (5c85f58, cdb1541) | 1,033,000; 1,366,000 | Not recorded | |
| A, and up to four threads during a backlog (53832a0) | 1,114,000; 1,161,000; 1,134,000 | 58 | Yes |

- Direct I/O avoids the slow memory, but then each scan and each first read of a row goes to the disk. It was one option, and was not committed.
- Wrong guess: A would bound the log. Each deletion did wait in a pool behind every queued flush, which a test now shows, but the flushes themselves were the larger wait.
- B was withdrawn in 121099a. On a slow disk, it could seal a shard's last memtable and so block a Raft loop until the next flush. That was found by reading, and not measured.
- More threads at all times would [delay the log's fsync](budget-controller.md#what-the-slow-requests-overlap) in a throttled backfill. A thread is added only for each queued flush beyond the second.

The added threads have the normal scheduling policy, and the first one has `SCHED_IDLE`. The run with three threads had `SCHED_IDLE` for all, so the gain is not from the policy.

## What remains

The log still reaches nearly twice its usual size during bulk writes, and a node with fewer than 8 cores gets no further flush thread. The log could release a segment after RocksDB's own flushes, if it read
the applied index from the flushed files. That was not built, because it changes what the log takes to be durable and needs a test with power loss.
