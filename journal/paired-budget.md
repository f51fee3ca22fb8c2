# A budget for each store and node, against short stops

## Problem

One budget followed the fleet's p99 against an earlier baseline. That p99 moves fourfold by itself, and the cache's noise throttled the table
([default settings](default-settings.md), [controls](budget-controls.md)).

## Options

| Option | Result |
|---|---|
| A threshold on a node's loop delay, CPU or disk | Not built. No fixed threshold corresponds to the p99 limit, and on one machine the harm appears in the clients |
| Rest a rotating share of nodes | Not built. Three nodes all hold every shard |
| Compare a short stop with the rest of its second | Not built. With bursty tails the smaller sample has the lower p99, which looks like harm |
| Compare a short stop with an equally long slot before it | Chosen. Without harm the slots are exchangeable. Clients and nodes use the same recorder |

Harm that outlasts 60 ms is in both slots. So the earlier baseline remains, but only limits growth and triggers a long stop. It is no longer replicated.

## In the model

`BudgetControlTest`, five seeds:

| Trace | Before | 2d480659 |
|---|---|---|
| Noise alone: mean budget, of 8 | 0.8 to 6.8 | 7.1 to 7.5 |
| Noise and harm: p99 ratio | 1.09 to 1.31 | 1.11 to 1.15 |
| Latency doubles at the switch: mean budget, ideally 4 | 1.9 | 2.7 to 2.9 |
| Harm that lasts 4 s longer: p99 ratio | 1.16 | 1.19 |

**That model flatters the design,** because its noise is the same in both slots. On real servers, 2d480659 held a Redis sweep at 400 records/s. With six types whose slots
scatter independently by 30%, the mean budget was 0.37 with no harm. Weighting each signal by its variance, and an upper quartile as the baseline, took it above 4; the test
gained an idle period at the same time. A cache now follows only its own operations, and is not scaled down beside a larger store.

Harm that hits only half of the slots lowers the budget slowly: `BudgetTest` ended at 0.19 after 40 s, not at the 0.1 that its first draft expected.

## On one machine, it gained nothing

[The benchmarks](../docs/benchmarks.md#default-settings) have the comparison: no faster than dc71e2e, and with a worse p99. The wrong guess was that the old budget crawled there for noise.
The harm is real. Single runs at fixed rates, with `marketplace`'s traffic, the parallel collector and pages still in the log; typical 4 s windows:

| Rows/s | Busy cores, of 32 | Cache read p99, ms | Cache write | Table write |
|---|---|---|---|---|
| 0 | 15 | 2.6 | 4.2 | 10.2 |
| 190,000 | 20 | 4.9 | 8.3 | 13.0 |
| 440,000 | 24 | 6.2 | 9.8 | 17.8 |

With pages outside the log, 240,000 rows/s still cost 1.3 to 2 times the p99. The foreground takes 16 cores, against 14 at dc71e2e, nearly all of the difference in the web processes.

## Attempts to make the foreground less sensitive

One run each, at 240,000 rows/s with G1. Runs in which the host withheld several cores are left out. None of these variants was kept or committed.

| Variant | Cache read p99 with no backfill, and with it, ms |
|---|---|
| Reference | 3.9, 5.6 |
| Cache batches of 8 or more calls completed on the application threads | 3.0, 5.7. The worst window at the switch fell from 118 to 55 |
| Six web processes and 400 us of coalescing | 3.1, 7.3 |
| Idle scheduling, and 100 us time slices for request threads | 2.4, 5.2 |

In a profile of a web process after the switch, the cache's I/O thread had 32% of the time, the application threads 25% and the load generator 16%, much as before the switch.
Conversions and the merge before a lossy `put` were about 5%. No frame dominated. At the switch the JVM discarded about 30 compiled methods, among them `BatchRound.completeCall`
and `QuorumWrite.handleReservations`, which probably explains the seconds of 60 to 500 ms. That is not fixed.

**Idle scheduling is deleted;** 2d480659 has it. It kept the request threads' waiting time flat, but lowered no ratio of p99 while converting. As a default it is unsafe: a starved thread delays
a safepoint, and threads that it starts inherit a policy that they cannot leave. The one calm rollout in these trials had it, with a pre-touched heap and the parallel collector; those were not separated.

`marketplace` has smaller heaps, because ZGC stalled while it first touched a large one. G1 with huge pages saved about one core, with the same ratios, so the default stays.

## What remains

- The rollout's p99 regressed since dc71e2e, most for cache writes. A likely cause is the merging `set` and `put` of a new build, which `declareLossless` avoided. It was not profiled.
- Before the switch, the check pass takes half of a shard's budget from staging.
- One of three runs did not end within 420 s, and its output was lost.
