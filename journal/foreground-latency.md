# What the slowest reads of the baseline wait for

This continues [cache-encoding.md](cache-encoding.md) and [foreground-cpu.md](foreground-cpu.md).

## Problem

With no change running, `marketplace` took 16.5 of 32 cores. Cache reads had a median of 0.9 ms and a p99 of 3.1 to 4.5, so any disturbance exceeded the margin of 1 ms.

## Method

All figures are local: one web process with a third of the traffic, and 3.75 million rows, on 10 cores of a busy 32-core virtual machine. Profiles are from async-profiler, and waits from `perf record` of the scheduler's events.
Two runs differ by more than most changes, so variants alternated in windows of 0.5 s within one run, 17 windows each. A latency is the median over the windows. Variants that change nothing for a row
still differ by 0.1 ms at the median, 0.5 ms at the p99 and 4% in CPU time.

## Causes

| Suspect | Measurement |
|---|---|
| **Wake-ups on a busy core** | A quarter of the wake-ups put the thread on a busy core, while 2 of 10 were idle on average. Waits of over 1 ms were 2.7% of the time of the generator, 2.7% of the cache I/O thread and 4.5% of the application threads. A read needs all three |
| Whom they wait for | Mostly other request threads: table loops 25%, cache nodes 20%, the web process's own 22%. Compilers and collectors have 7% |
| Collections | 0.3% of a web process's time: 3.5 ms every 1.4 s, for under 1 MB of survivors. One of four workers did 87% of the work. Nodes pause for 0.2% at this traffic |
| Read-through misses | 15% of those reads, with a median of 2.9 ms against 1.2. They are the p99 of that operation |
| Cache misses | A random read takes 160 ns in 4 MB and 250 ns in 256 MB, so the third-level cache gives nothing. 40% of the wake-ups move the thread to another core, with a cold second level |

So the p99 follows the number of wake-ups on a read's path, and the CPU time the number of cache lines that a wake-up touches. Runs at a tenth and a third of the traffic suggest that about 6.5 of the 16.5 cores do not depend on the rate:
0.9 for each web process and its share of the cache nodes, 2.9 for the 2,250 Raft entries a second, and 1 for sessions and handlers.

## Changes

Each row is one change alone, against the same run's other windows. Latencies are p50 / p99 in ms.

| Change | Without | With |
|---|---|---|
| **A cache node sleeps only above a mean of 6,700 wake-ups a second,** not after each batch | Read 1.11 / 4.3, set 1.75 / 5.9; nodes 1.06 cores | Read 0.87 / 3.4, set 1.34 / 4.6; 0.99 cores |
| The same on table nodes | Miss 2.39 / 7.3; I/O threads 0.96 cores | 2.10 / 6.7; 0.89 cores |
| A row is read while the peer confirms the term | Miss 2.65 / 7.4 | 2.39 / 7.3 |
| The I/O thread answers reservations, in batches of up to 32 calls | Set 1.85 / 5.9; on saturated cores 7.2 / 25 | 1.75 / 5.9; 4.4 / 19 |
| A second application thread is woken if the first has not run after 150 us | Read 1.15 / 4.6; on saturated cores 4.2 / 17.6 | 1.11 / 4.3, which is within the noise; 3.3 / 15.7 |
| A node prefetches the entries of a batch | 1.13 cores; with only cache traffic 0.55 | 1.06; 0.49 |

These were measured only together, in two runs, where a web process went from 1.68 to 1.49 cores and from 367 to 302 MiB of allocation a second:

| Change | Its share of the earlier profile |
|---|---|
| Latencies enter a session's histograms in batches of 128 | 3.5% of the CPU time |
| A read-through call computes its key once, and a handle remembers what its epoch permits | 2% of the CPU time, 4% of the allocation |
| A received batch is not copied again, and replies refer to its bytes | 11% of the allocation |

## Failed, or not kept

| Attempt | Result |
|---|---|
| One prefetch loop that reads all seven lines of an entry | About 4% of a node's command time. The loads of two or three commands filled the reorder buffer. Each step of the chain now has its own loop |
| The sender's cache thread spins instead of sleeping | 0.6 more cores, and twice the latency on saturated cores |
| A follower applies 3 entries at a time, not 16, for shorter bursts | Raft loops +9%, and no better p99 |
| The queue's I/O thread also applies entries | Queue -6%, and the p99 of an enqueue was not measured. A stall of RocksDB would stop the node's pings |
| A follower yields its processor between entries | Read p50 / p90 / p99 of 1.15 / 2.4 / 5.5 against 1.20 / 2.7 / 5.6, in 47 windows each. Too little for a risk of lag on saturated cores |
| A follower applies entries only at its ticks | No gain in CPU time |
| A leader's I/O thread handles the responses that commit nothing | Within the noise |
| The I/O thread starts the table read of a miss | Its median falls by 0.15 ms, and every p99 rises |
| The sender's cache thread sleeps 80 or 230 us, not 150 | The median read changes by -0.08 or +0.13 ms, and its CPU time by +4 or -4% |
| The sender's other I/O threads follow the stores' rule; table nodes allow 4,500 wake-ups a second | -3% of those threads' time; nothing |
| An application task counts as slow after 600 us, not 200 | No gain |
| Huge pages for a cache node's chunks, through glibc's tunables | -4% on one of three nodes, in an overloaded run. It needs an environment variable and one arena |
| `prefetchw` 512 bytes ahead of the allocation | Within 3%, in the same run |
| `GCTimeRatio=999` | The heap grows from half of `-Xmx` to all of it, and 18 pauses became 10. Not a default, because every JVM with slow pauses would double its heap. `-Xms` has the same effect |

A node prefetches only while its commands take under 50 us. An interpreted node parsed each key twice for nothing: on 10 cores `cache-overload` had 123 timeouts with prefetching, and none without it or with this rule, in one run each.
All three missed its limit of 5 s for a switch, the last with 5.6 s.

Half of `cache-peak`, two senders with 125,000 sets a second, took 6.7 cores and completed its change in 18 s with no error. On those 10 cores its p99 was 12 to 81 ms, and says little.

An earlier attempt at the first change had found no gain. It compared only CPU time, in separate runs.

## What remains

No frame of a web process exceeds 4% outside the kernel. Sleeping, waking and sending are 35% of its time, and a quarter of a cache node's. A row that is read from a page costs 120 us, of which the seek and the blob take half.
The three replicas allocate alike, so their collections often fall within 200 ms of each other. If two overlap, the quorum does not hide them.
Reaching 11 cores needs fewer wake-ups and Raft entries, and every way to that which was tried makes the baseline slower.
