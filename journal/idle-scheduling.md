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

## The default of a dedicated worker

Background threads with normal priority were the second cause of `marketplace`'s time: the run-queue wait of the cache's I/O threads correlated 0.91 with its p99.
Prototypes on 6 cores, with fixed budgets that alternated every 3 s in one cluster (local figures; p99 in ms):

| Variant | Rows/s | Cache read | Cache write | Table write |
|---|---|---|---|---|
| No backfill | 0 | 3.7 | 6.0 | 17.0 |
| Normal threads | 305,000 | 14.7 | 25.3 | 49.2 |
| A yield every 50 us | 303,000 | 11.2 | 19.1 | 40.8 |
| The whole worker process idle | 218,000 | 6.7 | 9.7 | 19.3 |
| Another run: no backfill; only the converter threads idle | 0; 233,000 | 3.5; 7.7 | 5.6; 11.8 | 14.0; 22.8 |

| Rejected | Reason |
|---|---|
| The whole process idle | On saturated cores its session blocked the switch for over 45 s, against 0.4 s |
| The nodes' background threads idle | p99 about 5% lower, and a preempted thread delays the node's safepoints |
| Nice 10 with yields | Little better than yields alone |

So the converter threads and the optimizing compiler of a dedicated worker are idle, and every converter yields. The earlier objection, starvation, is met without
leaving the policy: the pool has a second set of normal threads. It uses the idle ones from when a whole core is idle, until idle cores and the worker's own use add up to under half a core. A batch in progress
then changes threads within 8 records. A yield on a saturated machine can cost a whole time slice, so a thread that waited then runs for at least a quarter of that wait.

One background thread on two cores (local), with four busy loops for 5 s: 27,000 units of work a second as an idle thread; 98 in the second in which the loops began; then 3,600 to 5,600 as a normal thread; and
idle again at 28,000, 2 s after they ended.

## Why an unthrottled worker left cores idle

On 32 cores with full traffic, 12 idle converter threads used 4 cores while 7 more were idle. Wrong guesses: a serial stage of the pipeline, and the worker's safepoints. With no traffic the same pipeline used 10.5 of 12 cores.
`schedstat` showed that the threads were always runnable. Requests wake on every core, and preempt an idle thread as if its core were free, so **each thread gets about the mean idle share of one core.**

One cluster on 12 cores (local), with traffic that took 5, converted 4 million rows unthrottled with a new worker each time. Cores after the first 4 s:

| Converter threads | Running | Waiting | Idle | The table's Raft threads, waiting | Conversion, s |
|---|---|---|---|---|---|
| 5 idle | 2.3 | 2.7 | 3.7 | 0.2 | 15.9 |
| 12 idle | 3.1 | 8.4 | 2.0 | 0.4 | 15.7 |
| 5 normal, with yields | 3.7 | 1.0 | 2.3 | 1.6 | 10.2 |

Normal threads are faster, but make requests wait eight times as long. So the thread count now means processors: the pool measures its idle threads' share, and runs up to three times as many, at most one for each processor.
The 12 threads gained a third in running time and nothing overall, because a cold worker's compiler threads are idle too, and its first compilations took 4.5 s in place of 2.5. The gain is therefore expected only in a longer conversion.
Pinning threads to cores, and a warm-up before the first lease, were not tried.

## Idle threads must still yield

The yields make 27,000 time slices a second, and looked unnecessary for a thread that any other preempts. That guess was wrong. A model in C on 12 cores (local, one run): 20 threads pass each request through four hops
of 100 us and use 6 cores, while four background threads change their mode every 250 ms.

| Background threads | Their cores | p50, p90 and p99, ms |
|---|---|---|
| None | 0 | 0.57, 0.97, 2.0 |
| Idle | 2.3 | 0.64, 2.2, **6.0** |
| Idle, and a yield every 50 us | 1.8 | 0.55, 0.88, 1.8 |
| Idle, and a short sleep every 250 us; every 1 ms | 1.8; 2.1 | 0.54, 0.86, 1.7; 0.55, 0.90, 1.7 |
| Normal, and a yield every 50 us | 3.8 | 0.95, 3.4, 9.9 |
| Normal, and a short sleep every 250 us | 2.8 | 0.79, 3.0, 11.7 |

With 10 busier request threads the yields had the lowest p99, so they stay. The table also suggests that the remaining harm comes from the normal threads that a conversion keeps busy: the nodes' bulk threads, and the worker's I/O and collector.

## Not on a machine with little other work

With no traffic on 32 cores, `conversion-rate` fell from 1.15-1.24 to 0.94-0.99 million rows/s between 0391dde3 and b73ee407. Its 16 converter threads used 8 cores while 18 were idle.
The collector is not the cause: its pauses were 7% of a local run. The likely cause is that Linux wakes an idle thread on a core that already runs one, because it takes that core for free.
So the policy now applies only while other processes use at least a quarter of the machine. **Neither that cause nor the gain was measured.**
