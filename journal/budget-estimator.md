# The budget follows an estimate of the backfill's harm

## Problem

With [the paired budget](paired-budget.md), `marketplace` [took 544 s at half of its data](time-breakdown.md) with ten cores idle, and still missed its p99 limit.

- It compared two slots of 100 ms a second, and so used a fifth of the samples while it stopped the backfill for a sixth of the time.
- On two recorded traces with no harm, it used 20 to 37% of its maximum in 60 s.
- All stores stopped together but followed their own signals, so the cache's budget fell to 0.02 for the table's harm, and the cache then ran alone.

## Decision

| Part | Reason |
|---|---|
| A Kalman filter for each signal, on `log(value) = baseline + slope x batches + lasting slope x recent batches` | Idle periods, pauses, stops and changes of the budget are all observations of one model. The budget is the permitted rise divided by the slope, so it is found at once and not by climbing |
| The batches that workers report, not the granted budget | A throttle or a slow worker leaves a budget unused |
| p90, and the share of calls above the p99 limit | p90 has little noise. The share has the same mean in a stop as in a phase, and shows rare stalls |
| A node's run-queue wait and its own latency, with twice the margin | They name the node. They are guards, because no fixed value of either corresponds to the clients' limit |
| One level for all stores, and shares in proportion to the remaining work | If the stores finish together, there is only one number to control, and blaming the wrong store costs nothing |
| A stop of 650 ms about every 6 s, and only near the limit | Its first 250 ms let batches of 2 MiB finish |

The time of a log sync is not a signal. A node's time for a commit contains it, and a slow follower's disk delays no request.

## In the model

`BudgetModel` replays a trace in steps of 50 ms, with heartbeats half a window late. `baseline` and `noisy` were recorded on 6 busy cores; their p90 scatters by about 35% from second to second. `quiet` scatters by 3%.
Each cell is the median of ten runs of 60 s: the mean batches in progress, of 8, and the worst operation's p99 rise as a share of its margin, where 1 is the limit.

| Harm for each batch | Trace | Ideal | A (577c15bd) | B (f81634c4) |
|---|---|---|---|---|
| None | `quiet` | 8 | 7.0 | 7.3 |
| | `baseline`; `noisy` | 8 | 3.1; 4.6 | 2.1; 5.1 |
| None, but the switch adds 30% | `quiet` | 8 | 6.3 | 5.9 |
| | `baseline`; `noisy` | 8 | 1.3; 3.6 | 2.8; 4.0 |
| 5% | `quiet` | 4 | 2.5, 0.67 | 2.3, 0.61 |
| | `baseline` | 4 | 1.3, 0.54 | 1.5, 0.56 |
| 50% | `quiet` | 0.4 | 0.29, 0.89 | 0.28, 0.87 |
| | `baseline`; `noisy` | 0.4 | 0.33, **1.3**; 0.49, **1.6** | 0.45, **1.7**; 0.40, **1.5** |
| Stalls of 20 ms in 1% of the calls | `quiet` | 0.8 | 0.71, 0.71 | 1.1, **8.7** |

An earlier replay of the same two recordings, with stalls that were not in bursts, gave the paired budget 2.1 and 2.4 with no harm. It gave a prototype with a regression on the pairs 4.1 and 4.7, and a p99 ratio of 1.14 at 50%, but 1.5 to 1.8 with stalls.
**So on a very noisy host this design is no better than that prototype in its first minute.** The worst of the ten runs there has a mean budget of 0.2 to 0.5 with no harm. Over 10 minutes of drift it keeps the limit (`BudgetControlTest`).
It was chosen because it needs no stops far from the limit, works under a throttle and inside PostgreSQL, and is close to the ideal on a quiet host.

## From A to B

A's first real run (local: 12 cores, a fifth of the traffic, 9.4 million records) took 45 s, with twice the baseline's p99. Its rollout had a p99 of 110 ms, and A had learned its noise and its tail from that. It also spent 6 s on a long stop.
B takes both from low quantiles of the last 15 idle minutes, and needs a larger rise before a long stop. The cost is the last row above: B forgets the idle share of slow calls at a switch, so rare stalls need more stops before they count.

## What failed

| Attempt | Result |
|---|---|
| A diffuse prior on the slope | One noisy second at a budget of 0.5 became a slope, and the budget stayed at 0.05 on `baseline` |
| Subtracting one standard error from the slope | A p99 ratio of 1.25 under drift. Shrinking by `1 - variance / slope^2` ignores a doubtful slope, and keeps a certain one |
| Letting the slope fade by 3% a second | A search over the constants took that to 0 |
| A search over all constants | It gave up on stalls, because their penalty saturated, and made the prior so narrow that a harm of 50% reached 2.7 margins |
| The Kalman filter for the share of slow calls too | Its threshold moves with the p90's baseline, so a stale slope held the budget at 0.05 |
| An exponential mean for the recent batches | Harm that lasts 4 s reached a p99 ratio of 1.3 to 1.6. The maximum of 5 s keeps 1.2 |
| Counting repeated outliers as noise | The baseline then absorbed a tenfold harm within 15 s |
| The tail from each window's p99 | It omits most stalls: the budget with no harm fell to 1.4 on both recordings |
| A prototype's controller on unpaired p95s | A budget of 0.15 with no harm |

Wrong guess: a cache's remaining count falls by its conversions. It counts each replica, so the cache's work and ETA were three times too high. Both now use the fall of the count.

## What real traces showed

B's first run (local, as above) took 27 s. The cache read p99 was 2.9 ms against 1.0, mostly from the first 5 s; table writes and messages were within their limits.
Its trace had an estimated baseline of 1.3 ms beside a measured p90 of 0.8. The latency had fallen for some seconds after the switch while the budget rose, and the filter explained that by a *negative* lasting slope and a large
immediate one. That limited the budget, and caused a needless long stop. No model had such a transient.

| Change | Gain by itself |
|---|---|
| The lasting slope cannot be negative | In the model with no harm, 2.1 to 3.3 on `baseline`, and the worst run on `noisy` 0.6 to 2.5 |
| A lease idles for up to 10 s, not 1 s | On 32 cores, a budget of 0.08 had kept 0.15 batches in progress, because a batch takes 200 ms. Not measured again |
| A share can be an eighth, not a quarter | The cache and the queue had ended after 15 of the 27 s. Not measured again |
| The run-queue wait may triple, not double | It had been the limit in the last 5 s, while the clients permitted three times as much. Not measured again |

With those, a third run (local, on a busier host) took 39 s, and its three stores ended within 3 s of each other. It still missed the limit: the cache read p99 was 3.4 ms against 1.6, and that of table writes 9.5 against 7.6.
Its quiet p99 was 2.7 ms where a stop showed 1.7 to 2.0, because the warm-up and the rollout were three quarters of its history. Two noisy seconds also caused a long stop. So the tail now comes from the lowest 15% of the periods, not 35%, and a
long stop needs a rise that lasts 8 s. The first change costs speed on the recorded `baseline`: 3.3 to 2.4 batches with no harm. Neither has had a real run.

The constants were tuned against the model's tests, several of which pass narrowly. Those tests therefore say little about other workloads.
