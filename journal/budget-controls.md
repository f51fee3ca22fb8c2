# Controls for the backfill's budget

## Problem

The budget compared the fleet's p99 with an earlier baseline. After 10 s at a negligible budget it adopted the current latency, and kept it for the rest of the backfill.
On 29 shared machines it first crawled for noise, and then accepted a fourfold p99.

## Method

`BudgetControlTest` runs the controller for 600 s against generated traces, whose harm is known: each unit of concurrency adds half of the latency, so 0.4 is the most that
the limit allows. The noise is a first-order process whose 10 s p99s span a factor of about four. These are models, not recorded traces. Ranges are over five seeds.

| Controller | Noise and harm: p99 ratio | Noise alone: mean budget, of 8 | Harm after an incident of 50 s: p99 ratio | Harm that lasts 4 s longer: p99 ratio | Quiet: mean budget |
|---|---|---|---|---|---|
| No controls | 1.44 to 2.19 | 6.0 to 7.3 | 4.73 | 1.16 | 0.314 |
| The pooled p99 of the last four controls is the baseline | 1.32 to 1.86 | 4.8 to 6.1 | 1.17 | 2.04 | 0.314 |
| A high control holds the budget; the lowest of five is the baseline (chosen) | 1.09 to 1.31 | 0.8 to 6.8 | 1.16 | 1.16 | 0.309 |

## Wrong guesses

- A control looked like an unbiased baseline. But it is taken because the latency is high, so it samples the noise's peaks, and the budget then fills that headroom in the troughs.
- A control within the limit looked safe to adopt. With harm that outlasts the stop, each one raised the limit by another 20%.

## What remains

The aims were a ratio under 1.2 and a budget over 3 for every seed. Two seeds miss the first, and three the second; the test asserts the mean ratio and a budget over 0.6.
Adjacent seconds of this noise differ by more than the 20% to detect, so the fleet's p99 cannot do much better. A budget for each node, set by the waits that it sees itself, is not built.
