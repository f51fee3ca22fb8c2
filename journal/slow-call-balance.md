# Holding the p99 of a whole conversion

## Problem

At half of `marketplace`'s data, [the estimator](budget-estimator.md) let the cache read p99 rise from 3.1 to 5.0 ms, against a limit of 4.1, while its median rose by 0.2 ms.
Its models had harm that multiplies every call's latency. Real harm is mostly in the tail, and the limit applies to all calls of the phase, the switch's included.

`PhaseLimitTest` has a model with those figures: stalls whose frequency follows the budget, nine shards, a slower rollout, and a switch that delays the calls of its first 0.1 s. It reproduced the failure, and showed three causes:

- The p90 predicts the p99's rise with a gain of at most 2. Here the gain is about 4.
- The budget rose by half each second while over 1% of the calls were already slow, because the slope was not yet certain.
- Every signal forgot the past, so nothing made up for that rise or for the switch.

## Decision

`SlowCallBalance` counts each operation type's calls above the limit from the switch on. Its first target was 0.8%, less the deficit spread over 60 s. An integral controller on the usage holds that target,
but only once a regression of the share on the usage shows a slope of 2.4 standard errors. Until then a second above 1.5% only stops the rise.
The windows before the change whose p90 was ordinary count as 8 s of stops.

**These are models.** Each cell is 20 seeds of 100 s: the runs within the limit, the mean p99 rise as a share of its margin, and the mean budget.

| p99 rise at a budget of 1; slow part of the switch | Before | After |
|---|---|---|
| 4 ms; 0.1 s | 0, 1.30, 0.39 | 19, 0.83, 0.26 |
| 2 ms; 0.1 s | 0, 1.22, 0.75 | 20, 0.79, 0.50 |
| 2 ms; 0.3 s | 0, 1.65, 0.77 | 16, 0.91, 0.39 |
| 0.6 ms; 0.1 s | 1, 1.16, 2.40 | 20, 0.78, 1.66 |
| 0.6 ms; none | 11, 0.96, 2.21 | 20, 0.78, 1.92 |
| 0.2 ms; 0.1 s | 11, 0.97, 6.07 | 20, 0.76, 4.75 |
| None; 0.1 s | 20, 0.07, 7.34 | 20, 0.07, 7.24 |

So a valid conversion takes about half as long again as the invalid one did. **A switch that delays every call for 0.3 s uses most of the limit of a 100 s phase,** whatever the budget.

## Two corrections

- **An application's latency exceeds its client's.** The scenarios count from the scheduled send. In three local runs, the share above the limit in mild seconds was 0.8 to 1.5 times that which the clients measured. The target is now 0.75%.
- **A steady usage hides the slope.** After a minute at one level, one stall refuted the regression, the limit ended, and the budget quadrupled. A doubtful slope now lets the limit rise by a quarter a second, which shows the slope again or ends the limit.

With both, and 40 seeds, the rows above have 36, 40, 27, 40, 40, 40 and 40 runs within the limit, at mean budgets of 0.24, 0.45, 0.41, 1.49, 1.74, 4.38 and 7.20.
The backfill always keeps 0.2% above the idle share. With 0.15% and a rise of an eighth, the third row had 37, but harmless noise in six operation types held the budget at 3.9 in place of 4.4 to 5.0.

## What failed

| Attempt | Result |
|---|---|
| The balance scales the harm that the p90 permits | Noise in the p90's slope then limited harmless runs: a mean budget of 2.4 where the test needs 4. That slope is also too uncertain to hold a small harm |
| No regression, only a running share above the idle one | Other causes' stalls confirmed it: 4.5 where the test needs 6, and 3 of 20 in the third row |
| The same bound on the share of a stop as of a window | A stall is a larger share of a stop, so the bound alone made a slope |
| Raising the p90's limit by a quarter while the balance has a surplus | It exceeded the limit of a narrow distribution |
| A rise of only 15% while the share is between the target and 1.5% | No gain |
| Making up for any deficit | After a switch that doubles the latency for seconds, the budget stayed at 1.2 in place of 3 |

## Which store harms

The filter now has a slope for each store. The budgets of all stores move together, so one store at a time runs at 70% for 2 s, in a random order. A store whose slope is two standard errors below
the common one may rise above the common level, while its harm is under a quarter of the permitted rise. On a noisy host that evidence never arrives, and the stores finish together as before.

- Separate slopes for the deviations alone failed: nothing tied their mean to the common slope, and a harmless store still looked harmful after 60 s.
- A fixed order of 6 s coincided with the stops.
- Dividing a window's batches by the time outside the *measured* part of a stop understated the usage of every window with a stop. The filter blamed that error on the raised store.

## Latency with another cause

Until a stop has been reported, the clients' latency lowers the level only to 0.3, and reaching 0.3 plans a stop at once. Before, a rise that began with the backfill held the budget at its minimum for up to 25 s.

The constants were tuned against the same tests as before, of which several still pass narrowly.

## At full size

One run each on 32 cores, with default settings. Both were invalid, through their baselines and their rollouts. The phase after the contract stands in for a quiet baseline. Figures are the p99 in ms of cache reads, cache writes and table writes.

| Commit | Upgrade, s | After the contract | Migrating |
|---|---|---|---|
| 59650db2 | 166 | 3.3, 4.6, 10.4 | 4.3, 5.9, 11.6 |
| 4dfb85a1, whose baseline lost 7 cores to the host | 194 | 3.6, 4.9, 10.9 | 4.3, 5.8, 12.1 |

In the second, 4.4% of the cache reads of the first 5 s were above the limit, at a low rate and beside the switch's compilations. The estimated baseline was then far too high, so nothing held the rise, and the budget reached 2.8 before the first stop.
Making up for those 20 s kept it between 0.3 and 0.6 for the next 80. It then settled at 0.65, about 240,000 rows/s, with 12 cores idle. **So the target of 75 s needs less than half of the harm for each record, not another controller.**

The clients measured a read p99 of 2.2 to 3.0 ms where the scenario measured 4.3, and the noisy baseline had raised their quiet p99 to 3.0. The agreement with the limit may therefore be chance.
Holding the budget after a switch until its first stop was not tried; it might save 10 to 15 s.

## Three consecutive runs of b590dafe

Full size, 32 cores, new seeds, and default settings apart from the trace's log level. None had a violation or an error. Latencies are the p99 in ms of cache reads, cache writes and table writes.

| Seed | Wait for the host, s | Upgrade, s | Baseline | Migrating | Result |
|---|---|---|---|---|---|
| 190929036 | 23 | 165.6 | 3.6, 4.8, 10.0 | 3.9, 5.4, 11.4 | Invalid in the rollout: handlers 15.7 against 13.4, table writes 12.8 against 12.6 |
| 2404729696 | 54 | **116.3** | 3.3, 4.4, 10.1 | 3.8, 5.4, 11.5 | **Valid** |
| 1321513161 | 75 | 129.3 | 3.6, 4.8, 10.6 | 3.6, 5.0, 10.6 | Invalid in the rollout: handlers 13.37 against 13.28 |

**The conversion held the limit in all three.** The valid run's redeployment lost 0.6 cores to the host, which raised its rollout's limit; against that of the other two, its handlers' 13.8 ms would have failed.
The third run left nearly all of its margin unused, while the controller counted 0.4 to 1.0% of slow calls. Its quiet p99 comes from low quantiles of the clients' own measurements, and is probably stricter than the scenario's baseline.
