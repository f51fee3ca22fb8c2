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

## A switch that slows the foreground

With default settings, `marketplace` converted 7,500 records/s. Conversion on reads raises p99 whatever the backfill does, and the controller above then needed five controls,
about 150 s, before it could rise. Until then each slow second lowered the budget. Below 1.5 times the target it took no control at all for 192 s.

- The first high control is now the baseline. It pools the last four seconds of the stop, and the last one bounds a rise, because harm can outlast its batches.
- A control, or four running seconds, 15% below the baseline lowers it. While the baseline is that far above one of the last five controls, the budget rises only in seconds within that control's limit.
- Below a budget of 0.15, any excess starts a control.
- The check pass shares the budget, so a slow rollout could leave it at its minimum for the conversion. A switch now resets the budget and the controls. This was not measured.
- Each operation type has its own integrator, and the lowest sets the budget.

Mean budget and p99 ratio in the model, over 20 seeds. The ideal budget is 4 where a unit adds 5% of latency, and 0.4 where it adds 50%. "Six types" scatter by 15% together and by 15% each.

| Trace | Before | The new controls | With the integrators |
|---|---|---|---|
| Latency doubles at the switch, 5%, 90 s | 0.23, 1.01 | 1.90, 1.13 | the same |
| Latency doubles, 50%, 600 s | 0.09, 1.05 | 0.34, 1.21 | the same |
| Six types, 1.6 times slower, 5%, 180 s | 0.10, 1.00 | 0.37, 1.02 | 1.13, 1.07 |
| Six types, 1.6 times slower, 50% | 0.10, 1.06 | 0.11, 1.07 | 0.24, 1.16 |
| The noise of the first table, 50% | 0.35, 1.14 | 0.44, 1.16 | the same |

Failed variants:

- A control of one second, lowered by every lower one, followed the minimum of the noise: a budget of 0.37 in the first row.
- Without the hold after a lower control, the last row's ratio was 1.26.
- Adopting the pooled control from a budget of 0.2 adopted lasting harm: a ratio of 1.28.

**The gain is shown in the model only.** In one pair of real runs, 5 million rows, the old controller stayed between 3,000 and 31,000 rows/s, and the new controls reached 212,000; two other runs of
them fell back to under 11,000, which led to the integrators. In three later pairs both versions reached 286,000 to 374,000 in five of six runs, and the new one 223,000 in the other, because a short warm-up had inflated the baselines.
The second row is at the limit, not below it. `marketplace` has no `pairedWindow`, because no control run has shown a need.
