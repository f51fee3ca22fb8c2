# Toward a run at full size

## Problem

Three runs on 105 to 1,000 machines failed, and each cost much of the budget for test machines.

| Run | Cause | Origin | State |
|---|---|---|---|
| 1,000, direct | 330,000 connections; 83 cache misses; checks of idle links held steps for 40 to 60 s; a killed worker stopped 229 hosts | Product, machines, harness | Fixed |
| 1,000, with relays ([report](reports/scale-1000-failed.json)) | 60 cache nodes saturated after the switch; checks shared a relay's permits with traffic | Topology, product | More cache nodes; fixed |
| | A zone never reached host 0 again; plain TCP failed too | Probably the machines | Open |
| | The last 2% of the rows took 24% of the time | Product | 15% in a later run |
| 105, staged | Two builds starved each other on hot keys | Product | Fixed in the simulator |
| | Seven JVMs on a core | Topology | `full-scale.yaml` has 8-core machines |
| | A switch of 31 s with four elections | Topology, product | [Changed](step-cost.md) |

## Decision

Each question is asked at the smallest size that can answer it, and a run on many machines starts only after the smaller ones have passed.

| Step | Question | First attempt | Second attempt |
|---|---|---|---|
| 1. Simulator | Does a step take at most 5 s in `LargeFleetTest` with 1,000 machines, and does every cut block it? | Every cut blocks. **One of 20 steps took 5.4 s,** with a median of 4.0 | At most 4.5 s with the test's seed. [Seed 2](#the-margin-of-largefleettest) **has one of 5.8 s** |
| | Does `CacheSlowNetworkTest` pass with 64 processes of each build? | Yes, for 12 seeds (`-DcacheClientCount=64`) | Not repeated |
| 2. One machine with 32 cores | Is the switch delay's p99 250 ms with 2,100 sessions? | **No.** Three runs of 15 changes had medians of 138 to 149 ms, and their two worst changes took 328 to 416 and 980 to 1,135 ms. Release 0.3.0 had 159 to 218, 256 to 565 and 2,142 to 2,343 | **No.** One run of 100 changes had a median of 137.5 ms, a p99 of 315 and a maximum of 623 |
| | Is it 2 s with 19,000, with no election? | **No.** One run of 30 changes had no election and no error, a median of 2,440 ms, and at most 5,645 for the first. Release 0.3.0 completed no step | **No.** The p99 of the scenario's 30 changes is the first, which took 2,455 and 3,190 ms in two runs. The second run had 100 changes, with a median of 1,140 ms, a p99 of 1,504, 8 pushes for each session and no election ([why](step-cost.md#the-leaders-scans)). 19,700 sessions were not run |
| | Do `overload` and `cache-overload` pass? | On 12 cores, `overload` does and **`cache-overload` does not** | Both do, in one run each; `cache-overload` on 20 cores |
| 3. `sixtieth-scale` in namespaces | Does the whole timeline pass with all faults? | Yes, at a reduced size ([report](reports/sixtieth-scale-reduced.json)) | Yes, whole, on 10 cores ([report](reports/sixtieth-scale.json)) |
| 4. `twelfth-scale`, 27 machines | No error, no role above 50% CPU, and at most 850 core-hours projected for the next step? | Not run | [Yes](#27-machines): 29% in the baseline, and 610 core-hours |
| 5. `full-scale`, 250 machines | No violation and no error at the full size? | Not run | [**No:** one timeout](#250-machines) in 226 million operations, and no wrong result. [**Yes** in a later run](#250-machines-again), with two fixes |

The 32-core figures are of b73ee4076, and of 11011034 and ed496cbd. Steps 3 to 5 used 9204b7e2. **They ran out of order:** step 2 has not met its limits of latency. Its runs had no election and no error,
and its first changes were judged to be another question. They start 2 s after the traffic, while the cache and table nodes take 5 cores instead of 1.5, probably to compile. That cause was not isolated.

## The questions for 27 machines

One machine cannot hold 333 million rows three times and convert them, and its processes share cores and have no network between them. So these remain:

1. Does the timeline pass with 83 million rows on each disk and 35 JVMs on each application machine, also with a real partition and a destroyed machine?
2. Is a role's median machine above 50% CPU in the baseline?
3. Does the default budget reach a twelfth of 7 million rows/s?
4. How long do the load, the rollout and the final check take, and so what would 250 machines cost?

## 27 machines

One run of `twelfth-scale` passed ([report](reports/twelfth-scale.json)): 20.6 million operations, 21 faults, no error, no violation, and the checksums of 333 million rows and 2.5 million messages.
It took 22 minutes and 48 core-hours, against an estimate of 100. The machines were virtual, with a tunnelled network and a mean steal time of up to 28% in a role, so this is a breakdown and no speed claim.

The shares are of the cores of the table machines that also convert and load, and for the rollout of the application machines. They are from `sample_machine.py`, over the whole phase. Sending is the time of the I/O threads and the tunnel.
The limit is the CPU time that the phase added, spread over the cores that the traffic leaves free on the table or application machines.

| Phase | Time; limit, s | Half; 90%; all finished, s | Computing; sending; disk; stolen; waiting, % | Why the last were last |
|---|---|---|---|---|
| Load | 214; 90 | 200; 204; 205, the rows of 13 loaders | 40; 9; 1; 5; 45 | Every batch has rows of every shard, so all loaders follow the slowest node of the moment |
| Rollout | 152; 36 | 128; 152; 152, of 5 machines | 33; 12; 0; 11; 44 | The busiest machine, at 52% against 44%. The scenario waits for each new web process's ramp of 20 s, four times |
| Switch | 1.3 | | | Six rounds, each with hops that are batched for 20 ms |
| Conversion under the default budget, 60 s | 840,000 rows/s; 4.5 million | | 26; 8; 2; 11; 53 | The commit and read latencies of three nodes limited their shards |
| The rest, at a fixed rate | 428; 83 | 413; 426; 428, of 24 shards | 21; 10; 2; 10; 57 | The rate limit. The last 2% of the rows took 4% of the time since the switch |
| Final check | 150; 36 | 86; 145; 150, of 24 shards | 22; 7; 0; 5; 66 | A shard is read one page at a time, so a slow leader or link sets its time |

| Median; p99, ms | Baseline | Rollout | Conversion under the default budget |
|---|---|---|---|
| Cache read | 77; 145 | 71; 132 | 71; 138 |
| Cache write | 153; 242 | 146; 281 | 143; 246 |
| Table write | 141; 272 | 130; 244 | 129; 258 |

- The p99 limit held, but a `batchInterval` of 20 ms in each hop makes the baseline about 50 times that of one machine. It says little about that limit.
- **Stragglers.** A shard of the three nodes whose latency most often limited a budget had the most rows left from the switch on. The fixed rate hid that, and under the default budget it would probably be the tail.
- **Idle cost.** An idle queue node took 0.03 to 0.05 cores. A table node with 35 writes a second of its own, and its share of the reads and handlers, took 0.24, nearly all in the Raft and I/O threads. That was not reduced.
- **The scan of the final check had one thread for each machine.** It now has one for each shard.

## The questions for 250 machines

A twelfth has 2 cache groups where the full size has 18, so its batches are larger. It also has a twelfth of the sessions, and of the machines that can be the slowest.

1. Does the full size pass with no violation and no error?
2. Does the default budget keep its rate with 288 shards, and how long is its tail?

## 250 machines

**The first run of `full-scale` failed by one error** ([report](reports/full-scale-failed.json)). It had 2,100 processes, 250,000 cache writes/s and 226 million operations.
P1 to P7 held, the checksums of 4 billion rows and 30.5 million messages matched, and none of 20,344 stale writes was accepted. It took 25 minutes and 592 core-hours, against a projection of 610.
The whole conversion kept the default budget. The build precedes 148bdb96, which changed that budget's controller.

**The error** was a cache write that timed out after 15 s, 90 s into the conversion. In that half minute its application machine had 64, 86 and 80% steal time, and 2 to 11% idle time. No other machine had more than 68%,
and its relay's was 0 to 1%. So the test machine was starved, but the process counts as healthy and the checker was not changed. Whether the client wasted part of those 15 s is not known.
The longest calls of five operation types took 9 to 19 s in that phase, and were not traced.

The columns are as for 27 machines.

| Phase | Time; limit, s | Half; 90%; all finished, s | Computing; sending; disk; stolen; waiting, % | Why the last were last |
|---|---|---|---|---|
| Load | 289; 135 | 265; 283; 289, of 63 application machines | 39; 12; 1; 7; 41 | Every loader waits for the slowest node of the moment |
| Rollout | 159; 37 | 125; 143; 159, of 63 machines | 31; 17; 0; 11; 41 | Four ramps of 20 s on each machine. Why two were slower is not known |
| Switch | 4.3 | | | Three stages of 0.8 to 1.1 s and an adoption. Each awaits the slowest of 2,500 members |
| Conversion after the switch | 496; 59 | 280; 413; 496, of 288 shards | 27; 8; 2; 8; 55 in the first 326 s | The budget of single nodes, below |
| Failover, seal and contract | 29 | | | The leader's restart took 11 s, and the first Confirm stage after it 4 s |
| Final check | 161; 41 | 109; 140; 161, of 63 machines | 23; 8; 0; 7; 62 | One page of a shard at a time |

| Median; p99, ms | Baseline | Rollout | Conversion |
|---|---|---|---|
| Cache read | 77; 161 | 76; 186 | 75; 172 |
| Cache write | 141; 255 | 141; **334** | 138; 264 |
| Table write | 167; 346 | 167; 381 | 163; 377 |
| Enqueue | 71; 166 | 73; **226** | 71; **209** |

- **The p99 limit did not hold,** with a ratio of up to 1.36. The scenario does not fail on it.
- **The rate misses the goal of 13 million rows/s.** The rollout staged 574 million rows. After the switch the rate was 11.3 million until 90% of the rows were done, and 6.9 million over all.
- **The tail is not fixed: the last 2% of the rows took 122 s, a quarter of the time since the switch.** Table machines were then as idle as in the baseline. In 87 of the last 147 seconds, the latency of table-50, table-55
  or table-57 limited the largest shard. Their steal time was 3, 16 and 7%, against a median of 6%, and the two nodes with the most were not among these three. So the cause is each node's own latency signal, and not a slow machine.
  One such limit came from reads of 4.6 ms against 4.5, while the clients' calls took over 70 ms. [The fix](#the-tail-of-single-nodes) gives a node's signal the clients' margin in milliseconds.
- **The twelfth predicted the CPU well:** 32% against 29% on application machines. Smaller cache batches, the expected risk, raised the cache nodes from 18 to 54 us for each write, which the machines had room for.

## The timeout of a starved application

The starved machine was the caller's, and all three replicas were healthy. The failed run's logs are lost, so this cause comes from the code and a simulation. The report fits it:
the call ended with `TIMEOUT` after 15.1 s and not at its deadline of 60 s, and other cache writes succeeded after up to 17.3 s.

- A batch times out after three times the latest batch's duration, and at least 1 s. One quick answer between two stalls resets that to 1 s, and the next stall then discards the answers of all replicas.
- `RetryPolicy` made any failure final 15 s after the call's start. That limit is meant for an outage, but it also counted these stalls.

| Option | Assessment |
|---|---|
| Subtract the process's own pauses, measured by late timers | Not built. It misses a stall of the machine's network thread on another core |
| Let the batch timeout fall slowly | Not built. It would waste fewer rounds, but it delays every retry after a lost message, and one late round would still be final |
| **Retry a `TIMEOUT` while every replica has answered within 15 s** | It changes only calls that would otherwise fail. An outage is reported as before, and the deadline of 60 s remains |

`StarvedClientTest` holds a client's packets for 5 s at a time, with 100 ms between the stalls, for 30 s. Before the change 9 of 600 sets failed, and after it none.
The failure needs retries that meet the start of a stall: stalls of 2, 3, 4, 6, 7 or 8 s caused none, and neither did the first attempt, random delays of up to 4 s.
A starved client of a group that has also lost a replica still fails after 15 s, and so does a table or queue call whose one round trip takes that long.

## The tail of single nodes

The new controller had kept the cause. A node's signal had 1.5 times a margin of max(1 ms, 20% of the node's own p99), whatever the clients' latency was.
It now has at least the smallest margin of the clients' operation types, and the permitted rise of its run-queue wait grows with that margin above 3 ms. Clients with a p99 of at most 5 ms change neither.

`SlowNodeBudgetTest` has 48 nodes with 3 ms of their own, 96 shards, and clients with a p99 of 145 ms. The least time is 120 s.

| One node is 20 or 25 times as sensitive in its | Before: total; last 2% of the rows, s | After |
|---|---|---|
| Latency, or run-queue wait: one run of each | 1,145; 373 and 1,127; 420 | 128; 3 and 128; 2 |

A node that would add 240 ms is still held at 29 ms, and the other shards keep the maximum. The test's first bound was one margin, which those 29.5 ms missed; it is now the 1.5 margins that a node is given.

The controller's cost was measured with three signals for each node, two shards for each node, harmless work and a node latency that scatters by 30% a second. One run, on two shared cores:

| Shards | End of a window: median; longest, ms | All budgets, ms | Heap, MB | Shards below half of the maximum: before; after |
|---|---|---|---|---|
| 288 | 8; 24 | 0.3 | 8 | 1.8%; 0 |
| 2,000 | 35; 111 | 2.0 | 54 | 2.6%; 0 |
| 4,000 | 62; 128 | 3.3 | 109 | 2.7%; 0 |

The cost is linear. It is paid once a second on the leader's event loop, so with thousands of shards it would show in a switch delay of 250 ms. The leases' scheduler was not measured at those sizes.

## The questions for the second runs

The controller has changed since, and has run on one machine only. So `twelfth-scale` comes first again.

1. On 27 machines: does the timeline still pass? Which signals limit the budget in the rollout and in the conversion's first minute, and does the rate reach a twelfth of 7 million rows/s?
2. On 250 machines, only if that run has no error: does the full size pass? Do the last 2% of the rows take under a tenth of the time, and does the default budget reach 7 million rows/s within the p99 limit?

## 27 machines again

Both runs used 08e8c63d, which has the two fixes above. It precedes `VerifiedUsage` and the later change of `jvm.options`, which have not run on many machines. No delay was added between the zones.

One run of `twelfth-scale` passed ([report](reports/twelfth-scale-second.json)): 20.1 million operations, 21 faults, no error and no violation, in 23 minutes and 49 core-hours.
Under full load for 4 s beforehand, no machine had more than 9% steal time, and none was replaced. During the run the table machines had about 20%, so that check predicts little.

- After the switch, the default budget reached 2.2 million rows/s within 10 s, against 840,000 before and 583,000 needed. The highest p99 ratio of that minute was 1.13.
- **In the rollout the budget fell to its minimum and stayed there for two minutes,** so only 7 million rows were staged. The limit was mostly the slow-call share of enqueues and handlers, which have 58 calls a second.
  It permitted 0.3 to 1 batches while about as many ran. That limit is the mean usage times the permitted over the measured rise, so a rise with another cause, such as cold JVMs, keeps lowering it. This is not fixed.
- The p99 limit did not hold in the rollout, with the backfill nearly stopped: 1.37 for handlers and 1.23 for enqueues.

## 250 machines again

**One run of `full-scale` passed** ([report](reports/full-scale.json)): 2,100 processes, 250,000 cache writes/s and 182 million operations, with no error and no violation. The checksums of 4 billion rows and 30.4 million messages matched,
and none of 20,225 stale writes was accepted. It took 26 minutes and 614 core-hours. The scenario and the checker were unchanged, and the whole conversion kept the default budget.
In the check beforehand four table machines had 47, 30, 20 and 17% steal time, and the others under 15%. None was replaced.

**It does not show what each fix gains.** The machines were quieter, with 76 to 88 stolen cores against 138 to 168, and the controller is another one. The longest call took 1.5 s, so the new retry rule was never used.

The shares are of the cores of the 90 table machines that also convert and load, and for the rollout of the 63 application machines. Sending is the time of the I/O threads and the tunnel.
The limit is the CPU time that the phase added, spread over the cores that the traffic leaves free: 477 of the table machines' 576, or 328 of the application machines' 504. The load and the check have no traffic.

| Phase | Time; limit, s | Half; 90%; all finished, s | Computing; sending; disk; stolen; waiting, % | Waiting for | Why the last were last |
|---|---|---|---|---|---|
| Load | 440; 188 | 393; 438; 440, of 90 machines | 35; 11; 1; 5; 49 | The slowest node, since every batch has rows of every shard | Probably the two machines that had 47 and 30% steal time in the check. They had 24 and 22% here, against a median of 4 |
| Rollout, which staged 1.9 billion rows | 162; 40 | 133; 150; 162, of 63 machines | 33; 17; 0; 5; 44 | Four ramps of 20 s on each machine | Not known |
| Switch | 3.9 | | | The slowest of 2,500 members, in each stage | |
| Conversion of the other 2.1 billion | 220; 52 | 128; 157; 220, of 288 shards | 46; 9; 2; 4; 39 in the 130 s until 90% of the rows | The budget for 50 s, then the two converter threads of each machine | One slow leader, below |
| Failover, seal and contract | 29 | | | The leader's restart, for 11 s | |
| Final check | 192; 53 | 92; 142; 192, of 90 machines | 27; 5; 0; 4; 63 | One page of a shard at a time | Not known |

| Median; p99, ms | Baseline | Rollout | Conversion |
|---|---|---|---|
| Cache read | 75; 137 | 76; 142 | 75; 138 |
| Cache write | 138; 218 | 139; 230 | 136; 223 |
| Table write | 163; 297 | 167; 328 | 163; 326 |
| Enqueue | 72; 142 | 72; 162 | 70; 151 |
| Handler | 203; 356 | 212; **477** | 204; 403 |

- **The rate was 10.3 million rows/s,** from the first staged row to the last: 387 s against a limit of 102. That meets the target of 7 million and misses the goal of 13. It was 19 to 26 million while the converter threads were the limit.
- **The p99 limit held in the conversion, with at most 1.13, and not in the rollout,** where handlers had 1.34. The scenario has no redeployment as a control, so the run cannot divide that between cold JVMs and staging.
  On 27 machines the ratio was about the same with almost no staging. By the conditions for a speed result, this run therefore does not count as one.
- **The tail is half as long, and no smaller as a share: the last 2% of the rows that remained at the switch took 61 s of 220.** The expectation of under a tenth was wrong. Its cause has changed, since the largest shard had the maximum budget throughout.
  The last shard's replicas were on table-136 to table-138, and only table-137 was scanning. It had 16% steal time and was 33% idle, against medians of 2 and 80, and its disk was busy for 52% of the time against 6.
  The last three shards converted 150,000 rows/s together.
- A node's signal still limited the largest shard earlier: the commits of table-4 held it near 0.5 for about 12 s, and it caught up.

What stands in the way of twice the limit:

| Cost | Measurement | Untried fix |
|---|---|---|
| A shard is as fast as its leader | 90 s for the last 10% of the rows, with the table machines 72 to 76% idle | Move the leadership of the largest shards to idle replicas. Give them more of the converters earlier: a share does nothing while every shard has the maximum |
| The budget restarts at the switch | For 50 s the clients' signals held it at 0.1 to 0.6, and the rate at 1 to 6 million rows/s | Keep the estimate of harm from the staging before the switch |
| Two converter threads on each of 90 machines | `status` named them at the peak rate, and those machines were 39% idle until 90% | More converters, which is the scenario's sizing |

## Large fleets on 12 shared cores

In the first attempt, with 19,700 sessions the leader reached its limit of 20,000 open files and never recovered: new sessions were admitted by shards, whose imports
filled the log's queue. With 19,000 those cores were saturated, leadership changed every 7 to 15 s, and no step completed. So the feedback from
load to elections is reduced, not removed.

## Overload on 12 shared cores

| Scenario | Run | Result |
|---|---|---|
| `overload` | Before the [pacer's fix](backpressure.md#pacing-a-healthy-backlog) | No error, contracts within their limit, and a switch delay of 5.9 s against 5 |
| | After it, with merged steps | Passed, with switch delays of 2.1 to 2.2 s. Converting the listings took 71 s. The 14 sessions got about 40 pushes each, because checks are periodic while a stage waits |
| `cache-overload` | Before it | Failed: one timeout, and the contracts took over 10 s. Each link check took about 450 ms, because an interpreted node's one I/O thread also serves its coordinator connection |
| | After it | No error, and a switch delay of 4.2 s for the first format. Failed, with a contract of 6.7 s against 5 |

## The reduced sixtieth

It had the sixtieth's traffic, all 13 hosts and every fault, on 12 shared cores and in 6 minutes. That allowed 18 application processes of 35, 4 million rows of 67,
60,000 messages of 500,000, and a pause of at least 1 minute. It had 1,024,374 operations, 21 faults, no error and no violation, and every checksum matched. The switch delay was 0.6 s.
The baseline took 3.3 cores: a table node 0.25, and a queue node 0.1. Its p99 was 110 to 210 ms, with a `batchInterval` of 20 ms and overlapping CPU sets.

The first attempt stalled, rightly: it evicted a lost machine's cache node, but not the queue node beside it. `lostNodes` must name every store node of a machine.

## Scripted faults

`run_host.py` causes a machine's faults from its own runner's output, so no remote channel is needed. A partitioned zone follows host 0 by a TCP probe. If each
host healed by its own timeline, the zone could return before host 0 had checked that the change was blocked.

## The margin of `LargeFleetTest`

At 200 machines, 2 s of a step are one pause in Confirm, and each of three final checks waits for the faults of the previous 600 ms.

| Change | Longest of 20 steps, by seed, ms |
|---|---|
| Checks withheld only in a backlog | 4,271, 4,354, 4,353, 4,374; 5,166 after an unrelated commit |
| A member is probed 90 ms after a check, not 290, and a paused node starts a check | 4,146, 4,500, 4,062 |
| Members that wait for a link are no backlog | 4,124, 4,104, 4,208, 4,270 |

At that size the medians stayed at 3.2 to 3.4 s. The probe was expected to save 0.6 s. Most of a final check is instead the 400 ms after which a process asks its alternate relay.

Two further changes were measured together. A probe starts 90 ms after a check, where it had waited for the next tick. A process asks its first alternate as soon as its relay reports a node.

| Variant | 200 machines, seed 1: median; longest, ms | 1,000 machines |
|---|---|---|
| Before | 3,135; 4,208 | 4.0; 5.4 s |
| Always ask the alternate at once | 2,594; 5,416 | 3,625; 4,354 |
| Count that request toward the second alternate's 400 ms | 2,750; 4,708 | Not run |
| **Only an alternate that has answered before** | Not run | Seed 1: 3,760; 4,479. **Seed 2: 3,560; 5,791** |

- The 5,416 ms were a node that was cut off from a relay and its first alternate. Its link then lagged by 900 ms, and so counted as failed in an application that was paused just then.
- Asking an unused alternate would have undone a safeguard, which `oneLateLinkCheckCallsNoAlternateRelay` showed: one slow node makes every process do a handshake.
- The 5,791 ms had a Fence stage of 2,289 ms after a Confirm stage of 2,005. The 4,708 ms had one of 1,838 ms in which no link was awaited, so the likely cause is a paused leader of a shard.
  Two whole pauses leave 1 s for three checks and the adoption.
