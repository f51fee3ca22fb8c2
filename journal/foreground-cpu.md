# The CPU time of the durable foreground path

## Problem

The traffic of `marketplace` took 18.5 of 32 cores, with 135,000 context switches and 4,500 disk flushes a second, and the disk was busy for 68% of the time. That leaves little for a conversion.
Alone, a table put cost 1.6 ms of CPU time and a message 9.4 ms, so the cost is per Raft entry and per wake-up, not per command.

The profile is flat. On a table node, applying commands took 39%, the I/O thread 26%, reads 10% and the log 8%; no leaf exceeded 4%. A follower needed 47 us to apply a put, because each
thread runs for about 100 us at a time, on cold processor caches. On a queue node the log took 15%, and the JIT compiler still took 0.2 to 0.9 cores 30 s after the traffic began.

## Method

All figures are local unless marked: 12 cores of a busy 32-core virtual machine, 3 million rows, 5,000 puts, 700 messages and 12,000 read-through reads a second, and 1,900 sessions. Two consecutive runs differ by more than most
of these changes, so variants alternated in 1 s windows of one run. Cores exclude the compiler, the collector and RocksDB's threads. The p99 is the median over the windows, in ms.

## Threads

Nine windows each, in one run. A row includes the row that it names.

| | Variant | Table | Queue | Switches/s | Flushes/s | p99 of read, put |
|---|---|---|---|---|---|---|
| 0 | Before | 2.48 | 1.03 | 119,000 | 5,580 | 1.8, 7.5 |
| 1 | A follower applies 16 entries at a time | 2.33 | 0.97 | 115,000 | 5,500 | 1.9, 7.6 |
| **2** | 1, and the I/O thread handles a follower's appends | 2.21 | 0.96 | 116,000 | 5,460 | 2.2, 7.5 |
| 3 | 2, and the leader's reads | 2.19 | 1.03 | 113,000 | 6,070 | 1.9, 7.4 |
| 4 | 3, and the leader's application of small entries | 2.04 | 1.00 | 109,000 | 5,990 | 2.3, 7.7 |
| 5 | 2, without the I/O loops' 150 us of coalescing | 2.31 | 1.05 | 134,000 | 5,790 | 1.9, 7.6 |
| **6** | 2, and a store's nodes release their entries at the same instant | 2.19 | 0.98 | 103,000 | 4,900 | 1.9, 6.9 |
| 7 | 2, with 300 us of coalescing | 2.16 | 0.91 | 87,000 | 5,410 | 2.9, 9.2 |

2 and 6 are on main. 3 was too, until a benchmark showed that the I/O thread of a table node is already 48% busy at full traffic; it gains almost nothing, and a read can wait for the disk.
4 was rejected: it puts 40% of a core on the node's only I/O thread, a separate run had a read p99 of 3.0 against 1.8, and a write stall of RocksDB would stop the node's pings.
It is `Replica.isHandledQuickly` returning true for a response. 7 lowers all roles together by 13%, and only by making the baseline slower. 5 halves the median read and costs 9%.

The first prototype borrowed any Netty thread for any task. That included the low-priority threads of bulk requests, which would then have held a shard's loop. The guess that batches would halve a follower's cost was wrong: it fell by about a quarter.

## One fsync for all leaders

Each node synced three times in every 4 ms, once for each leader. With all leaders releasing at one instant, a leader's own copy can wait for the fsync of the others' entries: it needs that copy no sooner than a follower's response.
It waits only if such an entry arrived in time for its previous one, so nodes with unrelated clocks behave as before. Twelve windows each, on a busier host; each row includes the previous one.

| Variant | Table | Queue | Switches/s | Flushes/s | p99 of read, put, enqueue |
|---|---|---|---|---|---|
| Staggered releases | 2.42 | 1.00 | 108,000 | 5,920 | 2.9, 9.8, 7.4 |
| The same instant | 2.35 | 1.02 | 103,000 | 5,420 | 3.2, 9.5, 7.3 |
| The leader's copy waits | 2.32 | 1.01 | 100,000 | 5,160 | 3.2, 9.3, 6.4 |
| Pacing starts at 25% of overlapping commands, not 50% | 2.34 | 0.84 | 93,000 | 3,830 | 3.2, 9.4, 7.1 |

The guess was 2,300 flushes. The queue's nodes turned out to alternate between pacing and not, since pacing itself raises the overlap; the last row ends that, and raises the median enqueue from 2.4 to 3.7 ms.

## Less inlining

The compiler takes 20 to 30 CPU seconds in each table, queue and application process, which is much of a redeployment's cost. The three instances of each role ran with different options in one run at a twentieth of the traffic.
CPU seconds of the compiler, and in parentheses of the other threads in the last 90 s:

| Options | Table | Queue | Application |
|---|---|---|---|
| Default | 29.5 (19.5) | 27.8 (10.8) | 19.0 (16.9) |
| `MaxInlineLevel=6`, `InlineSmallCode=1000` | 20.6 (19.2) | 20.5 (10.8) | 13.8 (17.2) |
| `MaxInlineLevel=9`, `FreqInlineSize=120`, `InlineSmallCode=700`, and lower C2 thresholds | 17.6 (19.1) | 17.3 (10.8) | 12.4 (17.0) |

In a second run the thresholds gained nothing, and still less inlining saved another 15% for 0 to 5% more CPU time afterwards. The last row's options made a loop of encodes and decodes about 10% slower, so the middle row is the default.

## Other changes

| Change | Gain |
|---|---|
| G1 with huge pages in place of ZGC, whose heap on Java 17 is shared memory without them | Local, one run each, without the compiler: table 3.19 to 2.71 cores, cache 1.46 to 1.08, applications 1.70 to 1.33. **Quiet 32-core machine, all traffic, three runs each: only 18.2-19.4 to 17.7-17.8 cores,** and a baseline p99 of cache reads of 4.1-4.5 against 4.8-11.3 |
| Timers of 500 ms or more expire on a 17 or 34 ms grid | The timer thread of 1,500 sessions wakes 160 times a second, not 1,220. About 0.05 cores in all; the guess was 0.35 |
| The sessions of a process share their removals of pending invalidations | Up to 3,600 commands a second become 120, by count. Its CPU time was not measured alone |
| The preloader initializes Protobuf's nested classes | It never had: they are compiled for Java 8, and list no nest members. So a cache node discarded 7 compiled methods of its request path at the first scan, which uses another encoder |
| The status is polled every 100 ms | 0.1 to 0.3 cores |

## The p99 after the contract

The phase STABLE was over its limit in every run on the quiet machine: cache reads 6 to 15 ms against 4.8. The suspects were the deletion of the old files, deoptimization and the cache's sweeper.
One local run at a third of the traffic sampled every thread and the disk in windows of 200 ms, with the JVMs' logs.

| Time from the first STABLE | Cache read p99, ms | Additional cores |
|---|---|---|
| -0.5 to 0.9 s | 11 to 81 | JIT compilers 2 to 6, mostly in the applications; RocksDB's range compaction up to 1.8; the sessions' own work 0.4 |
| From 1.5 s on, also while the disk discards 700 MB/s | 1.0 to 2.3; the baseline was 1.9 | |

None of the suspects was the cause: no process discarded more than 4 compiled methods. Three `contract` commands became four fleet steps, of which two follow the first format's STABLE. With hundreds of sessions in each JVM, every step makes more of the session's code
hot enough to compile, in all processes at once. On the saturated cores, young collections then took 20 to 35 ms in place of 2. The switch shows the same pattern.

- G1 answered one slow pause by shrinking the young generation from 460 to 35 MiB, and three more pauses followed. Table nodes were at that minimum anyway, and paused every 0.6 s. The young generation now has at least 30% of the heap.
- The JVM's safepoint in every second took up to 8 ms to reach. It now comes every 10 s.
- Each JVM has one thread for each compiler. The default is 4 in all on 12 cores, and 12 on 32.

| Cache read p99, ms; one local run each | Baseline | Rollout | Migrating | Stable |
|---|---|---|---|---|
| Before these changes | 1.9 | 721 | 19.1 | 78.8 |
| Less inlining, the young generation, fewer safepoints, and half an hour of other commits | 2.8 | 63 | 15.2 | 12.7 |
| Also `CICompilerCount=2` | 2.5 | 52 | 6.3 | 4.3 |

These 12 cores are saturated whenever a JVM starts, so the rollout's column says little about a larger machine.

- Consecutive commands share their steps now, which came after these measurements.
- Not built: the idle scheduling policy for compiler threads. An unprivileged thread cannot leave it, and on a saturated machine nothing would be compiled.

## Failed or rejected

The rows from "Spinning" on were measured on a prototype with a third of the traffic.

| Attempt | Result |
|---|---|
| Shenandoah with huge pages | About G1's CPU time in one overloaded run. Its control thread wakes 870 times a second in each JVM, and Oracle's JDK lacks it |
| An entry every 8 ms, not 4 | Table -19 ±3%, queue -26 ±4%, and the p99 of a put +27 ±10%. Rejected, because a slower baseline is no gain |
| Spinning on idle cores | CPU time +7% |
| Time slices of 100 us; a lower priority for other threads, or for the compilers | No gain in p99 |
| The JVM's default trap limits | No gain in CPU time, and a fleet step's disturbance nearly doubles |
| The serial collector with a young generation of 12 MiB | An application process saturated |
| Java 25 with G1 and compact headers | 7.6 cores, against 7.6 and 8.4 on Java 17 |
| No latency histograms in the client | Within ±3% |
| Preloading `CompletableFuture` and `MatchOps` (on main) | With the lossless proof, 1 deoptimization over expand and switch in place of 11, and no measurable gain in latency |
