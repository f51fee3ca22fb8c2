# The first seconds after a switch

## Problem

[The balance of slow calls](slow-call-balance.md) spent a conversion's whole allowance in its first 20 s, and at other times left the margin unused. Traces of `marketplace` at half of its data on 32 cores showed both.

**Too fast.** In a run whose baseline had a cache read p99 of 3.2 ms, the compilations after the switch tripled the p90 for 2 s. The filter took that for the new baseline: a p99 of 7.2 ms against a quiet 2.9.
The balance then concluded that no budget would hold the limit, and stopped limiting. The p90 signal saw the latency fall while the budget rose, and so saw no harm.

| Seconds after the switch | Records/s | Cache read p99, ms | Limit on the budget |
|---|---|---|---|
| 0 to 5 | 156,000 | 8.1 | None from the fourth second; the budget reached 2 |
| 5 to 10 | 391,000 | 8.6 | |
| 10 to 15 | 305,000 | 5.2 | |
| 15 to 20 | 16,000 | 4.1 | A long stop |
| 55 to 75 | 267,000 to 333,000 | 3.5 to 3.7 | The p90 of cache writes |

The phase ended at 4.8 ms against a limit of 4.2, although most of it was at 3.5 to 4.2.

**Too slow.** A run on a busy host had a baseline of 6.1 ms, and converted 150,000 records/s at 5.1 ms. The host had become quieter, and the p90 signal permitted its 0.35 ms above that lower latency.
Six operation types each estimate a slope, and the lowest of six noisy estimates sets the budget.

## Decision

- For 9 windows, until the first stop is reported, a high estimated baseline does not end the balance's limit.
- In those windows the balance's integral controller needs no evidence of harm, if the phase has a deficit that can be made up for. It does not go below the initial usage.
- `VerifiedUsage` overrides the two estimating signals while the phase has no deficit and the recent p99 is within 70% of the margin above the p99 before the change. It permits at most a quarter more than the recent mean.

**These are models** (`PhaseLimitTest`), with 20 seeds each: the runs within the limit, and the mean budget.

| Slowdown of every call after the switch | p99 rise at a budget of 1 | Before | After |
|---|---|---|---|
| Threefold, fading in 2 s | 0.2 ms; 0.6; 2 | 19, 3.71; 18, 1.21; 9, 0.44 | 20, 3.57; 18, 1.29; 12, 0.41 |
| Threefold for 0.7 s, and half more for 5 s | The same | 19, 3.80; 19, 1.31; 14, 0.44 | 20, 3.54; 20, 1.29; 18, 0.38 |
| 2.2 times for 2 s, then 1.4 for 3 s | The same | 19, 3.81; 20, 1.36; 18, 0.43 | 20, 3.67; 18, 1.27; 20, 0.38 |

That is 166 of 180 runs in place of 155, for about 5% of the budget. `VerifiedUsage` acts only without a deficit, so its own gain shows where every call becomes 30% faster after the switch: budgets of 6.43, 2.53 and 0.78 in place of 6.29, 2.38 and 0.73, in a draft with 15 windows.
On 32 cores it held 300,000 to 380,000 records/s after a busy baseline, where the p90 signal alone permitted about half of those batches. That is one run, and the host's noise allowed no comparison.

## What failed

| Attempt | Result |
|---|---|
| 15 windows in place of 9 | 169 of the 180 runs, but a mean budget of 1.02 where a lasting slowdown of a quarter needs 1.2 |
| 12 windows | `limitsItsHarmUnderNoise` failed. So these tests pass narrowly, and 9 was chosen among three values with their help |
| The integral controller for any deficit | After a switch that doubles the latency for seconds, a budget of 0.86 where the test needs 2 |
| Only the first rule, with a hold that never rises | On a busy host the budget rose from 0.3 to 5.5 in 8 s, whenever a second had under 1.5% of slow calls. The second rule bounds that only for the 9 windows |

Wrong guess: that the quiet p99 is always too strict. Against the scenario's baseline of cache reads it was 4.8 to 6.1 ms, 2.5 to 2.0, and 2.9 to 3.2: it follows the host's quietest minute, which may be any.

## What remains

A batch that waits for a converter thread counts as in progress. Above about 20 batches the usage therefore rises without more work, which hides the slope.
