# Backfill scheduling and budget

## Problem

The backfill must start and end without a polling delay, keep 2,000 shards busy, survive a leader change, and stay within
the foreground p99 limit on clusters of any size.

## Only counts decide

Options: replicate every lease and completion, so that the log proves that each range was converted; or treat leases as
soft state and let the shards' counts end the job. Contract needs those counts anyway, and conversions are conditional, so
the second was chosen. A lost, duplicated or overlapping lease costs time and nothing else. The log gets one checkpoint per
format every 2 s, with only the shards that changed.

Workers hold one request open at the coordinator, so a lease reaches them in one message, and a shard is counted as soon as
its last lease ends. In simulation, with a store that takes 10 ms for a batch, a one-batch backfill ends in under 20 ms, and
2,000 workers convert 40 batches on each of 2,000 shards in under 200 ms. Simulation charges no CPU time. The report
interval grows with the lease count, which caps periodic reports at 4,000 a second.

Failure: held requests were never answered on time, so workers timed out and asked again, and the first leases went to
abandoned requests. Resuming a backfill took 3.2 s, most of it the lease timeout. A test with a long idle period found it.

## The budget's unit

Records per second would need a different starting value for every cluster and record size, and many seconds of ramp-up
from a safe one. The budget is instead the mean number of batches in progress per shard. Below 1, a worker idles in
proportion to the time that its last batch took, so it slows as soon as a store does, before any latency report arrives.
A fixed rate remains as `phasegate throttle`.

A p99 over one second of a few hundred operations is noisy, and five operation types give five chances of a false alarm
each second. So the controller counts the samples above its target, and decreases only when they exceed 1% by two standard
deviations.

One run on real processes: 8 million lossy rows, three table nodes, one worker with 8 threads, 2,500 reads and 2,500 writes
a second. Other jobs raised the 32-core machine's load average to 78 during it, so it does not measure the budget's rate.
The write p99 was 42 ms before and 93 ms over the first minute of the backfill, which misses the limit. The first 4 s had
157-209 ms while under 3,000 rows/s were converted, so the rate was not the cause; cold code and the other jobs are both
candidates. The budget then held 18,000-39,000 rows/s, and reached 319,000 some 10 s after the traffic stopped.

That run showed one defect: the early spike ended slow start, and at 1.15 a second the budget needs 43 s from its minimum
to its maximum. It now grows by 1.5 whenever every p99 is nearer to its baseline than to its target, which takes 15 s. This
change has only been tested against a latency model.

## The epoch of a batch

Holding the session's epoch during conversion would let a slow converter delay every step's Adopt stage. The worker
instead encodes for the lease's versions, and sends the batch only with the epoch of a state that has exactly those
versions. With that check removed, the rollback test stores version 2 rows after they were counted as zero.

## The budget under the marketplace's load

On an idle 32-core machine the budget fell to its minimum within seconds of the switch, and the table converted 3,000 to
5,000 rows/s while the cache read p99 was 1.7 s (94aa769, G1). So the backfill's rate was not the cause of that latency.
Three changes, none measured alone:

- One window above the target holds the budget, and only two in a row lower it.
- After 10 s at the minimum, the current latency becomes the baseline. This permits a p99 above the original limit.
- `minBackfillConcurrency` lets an operator choose upgrade time over latency. `marketplace` sets it, because there the
  rollout alone already exceeds the limit. docs/benchmarks.md has what it costs.

The first two did not solve the problem. With both, the table stayed at about 11,000 rows/s for the 40 s that one run lasted.
