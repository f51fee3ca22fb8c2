# Why a backfill raised p99 on a machine with idle cores

## Problem

In `marketplace`, the cluster used 20 of 32 cores while migrating, yet every operation's p99 rose, even that of cache reads while only the
table was converted. So the cause was shared by all processes.

## Method

A shortened `marketplace` with full traffic on the idle machine. It converted one store at a time at a fixed rate, and then all three.
The kernel's `schedstat` gave the time for which each thread was runnable but had no core. **Each row is one run,** in this order.

| Background threads | Waiting of request threads, in cores: before, all stores converting | Cache read p99, ms: before, migrating | Table write p99, ms | The same in the first 3 s of the table's conversion |
|---|---|---|---|---|
| nice 4 | 3.5, 5.6 | 1.9, 3.5 | 8.8, 13.3 | 36 |
| `SCHED_IDLE` | 3.2, 3.0 | 1.3, 2.0 | 7.7, 9.5 | 12 |
| nice 4 | 3.5, 5.4 | 1.4, 2.8 | 7.8, 11.9 | 19 |

The rates were equal: 350,000 to 450,000 records/s with all stores converting. The first run had a busier host.

The scheduler often puts a woken thread on a busy core while others are idle, and a conversion thread then finishes its time slice, whatever
its nice value. A request passes through 4 to 14 wakeups. A core that runs only `SCHED_IDLE` threads counts as idle, and they are preempted at once.
This kernel is set to pack threads onto few virtual cores, so the gain may be smaller elsewhere.

## Decision

`-Dphasegate.idleScheduling=true` gives that policy to the background pools and the JIT compiler. In the run above, the converter's I/O and collector
threads had it too. It is off by default. On a machine that other work saturated, a converter paused for up to 841 ms in its collections
and the backfill nearly stopped at times.

RocksDB's threads kept the normal policy [at first](foreground-interference.md). Two runs with `SCHED_IDLE` for them, one also with 64 KiB writes in place of 256 KiB, showed no gain that
could be attributed to the policy.

## Smaller changes

None was measured alone.

- A leader answered an entry's commands only after it had applied the entry's conversion batch, which takes about 0.4 ms. It now answers each at once.
- The lookup of each new request in the history was 5% of a table node's CPU time, and that of each new message's key 5% of a queue node's. Neither can find anything, and both are skipped.

## Wrong guesses

- The batches' own cost on the shards' loops looked like the cause. At 140,000 rows/s, applying them was 3.4% of a table node's CPU time, and foreground lookups in pages 16%.
- Deoptimization at the switch was no longer a cause: no process lost more than five fully compiled methods.
- `conversion-rate`'s slow periods looked like the cost of new memory, which this virtual machine backs at only about 400 MB/s. With heaps in reserved
  huge pages, two runs held 1.3 to 2.0 million rows/s after their first 2 s. But four later runs of one commit with the same heaps fell from 1,065,000 to 545,000
  within an hour, so the host's disk and load decide it.

## Still off by default

A monitor could restore the normal policy of a starved thread, but Linux lets an unprivileged thread leave `SCHED_IDLE` only with a raised `RLIMIT_NICE`. That was not built.
Single runs of a shortened `marketplace` with idle scheduling, G1, a pre-touched heap and the parallel collector could not be ranked, because the host's load fell throughout the series.
Their web processes used 5.6 to 6.1 cores each time. The nodes' options are therefore unchanged.

It was [deleted](paired-budget.md) later.
