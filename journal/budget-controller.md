# The backfill budget's controller

## Problem

The [first controller](backfill-scheduling.md) took its baseline from the last 20 s before the backfill, which are in the rollout, and so aimed
above the limit. The latency of the switch also ended its slow start, after which it needed 20 s to reach its rate.

## Runs

`marketplace` with half the data and one web process to replace, for the first 36 to 45 s of the backfill, with
[idle scheduling](idle-scheduling.md). **Each row is one run,** on a different host, so small differences mean nothing.

| Variant | Records/s after 10 s, and at the peak | Table write p99, ms: before, migrating | Enqueue p99 |
|---|---|---|---|
| The first controller, with the lowest recent baseline (f2567ab) | 176,000; 443,000 | 7.4, 9.3 | 6.5, 8.3 |
| An integral controller: 0.75% of calls above the limit, a gain of 0.12, a start at 0.5 (a92b594) | 101,000; 173,000 | 7.6, 9.6 | 6.8, 7.9 |
| 0.9%, a gain of 0.2, a start at 0.3, a budget in proportion to each shard's records, larger young generations | 151,000; 213,000 | 7.6, 10.3 | 7.0, 8.4 |

The first 3 s, with the switch, had a write p99 of 13 to 18 ms in every run. That weighs more in these short runs than in a full one.
In the last run the host became busy for the final 12 s, and the rate fell to 23,000.

The rates do not compare directly: the first row's peak was above the limit, and a larger share of it was messages and cache entries.
**So no run shows that the integral controller is faster.** It was kept because it regulates the quantity that the limit is defined on, over the whole phase,
whereas the first one ignored every single slow second.

## Failures

- Regulating only the share above the limit let a narrow distribution spend half of its time above it. The unit test's latency model found that.
  The position of p99 within the headroom is now a second input.
- The lowest recent period was a bad baseline. On 21 machines it was probably one from the load's ramp, with 121 ms against the real 219 ms, and the budget
  stayed at its minimum for 30 s. The baseline is now the lowest quintile of the periods with a comparable load.
- A start at 0.5 ran cold code for longer, and raised p99 for 6 s in place of 3.
- Deriving the number of leases from each shard's own budget revoked and granted them continually, and each new lease ran one batch ahead of a throttle.
- Batches of 96 KiB in place of 192 KiB were tried once, on a host too busy to show anything.

## What the slow requests overlap

Requests above the limit, in each 10,000, by the event that they overlapped. The last column includes the busy host in the second run.

| Run | Operation | A RocksDB flush | A table node's collection | Nothing logged |
|---|---|---|---|---|
| Before a change | Enqueue | 0 to 3 | 0 | 18 to 27 |
| Second row above, with flushes in 64 KiB writes | Enqueue | 20 | 0 | 40 |
| | Table write | 22 | 10 | 24 |
| Third row, with 256 KiB writes | Enqueue | 49 | 1 | 51 |
| | Table write | 60 | 4 | 123 |

A flush ran for 5% of the time in the second of these, yet overlapped half of the slow enqueues. The table and queue nodes share one disk, and the three replicas of
a shard filled their memtables at the same instant. A script synced 30 KB beside writers that imitate flushes, twice, on a busy machine:

| Writers | Median fsync, ms | Their throughput, MB/s |
|---|---|---|
| None | 0.61, 0.59 | |
| Three, 256 KiB a write | 1.56, 1.52 | 960, 894 |
| Three, 64 KiB | 1.03, 0.88 | 386, 434 |
| One, 256 KiB | 0.99, 0.90 | 461, 584 |
| One, 64 KiB | 0.75, 0.68 | 202, 268 |
| Three, 64 KiB, limited to 45 MB/s each | 0.64, 0.65 | 127, 127 |

Flushes now use 64 KiB writes, and each process picks its memtable size between 12 and 18 MiB. A fixed rate limit would do more, but would cap an unthrottled
conversion at about 500,000 rows/s. A limit that follows the write rate was not built.

## Result

At full size, the table write p99 while migrating fell from 1.36 to 1.18 times its baseline, and the cache read p99 is within its limit. The upgrade became slower:
165 to 231 s against 130 to 210 s. Enqueues and handlers are still up to 8% above their limit, so a target of 0.9% leaves too little margin.

One of the three rollouts stalled the web processes for 0.5 s, and one of `cache-peak` for longer. Both had idle scheduling, so a starved compiler
thread in a new JVM is a suspect, as is the host backing that JVM's heap. Neither was tested then; [the cause](foreground-interference.md#the-stall-in-the-rollout) in `marketplace` was another.
