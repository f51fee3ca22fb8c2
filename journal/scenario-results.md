# Full-size correctness scenarios

The runs shared one 32-core machine. Each `random-faults` run had 4 cores and used all of them; the others had 6 or more.
No run in this table broke any of P1 to P8.

| Scenario | Commit | Operations | Result |
|---|---|---|---|
| `random-faults`, seeds 1 to 20 | 67bbba4 | 37.8 million, with 877 faults | All passed in their first run |
| `membership-churn` | 67bbba4 | 2.1 million | Passed |
| `partitions` | 67bbba4 | 2.3 million | Passed |
| `paused-process` | 7ecad72 | 0.8 million | Passed; 0 of 59,676 stale writes accepted. Earlier runs failed; see below |
| `paused-process-10-minutes` | 7325e22 | 4.5 million | Passed; 0 of 59,739. An earlier run failed; see below |
| `rollback` | 67bbba4 | 4.2 million | Passed |
| `chained-changes` | 67bbba4 | 2.0 million | Passed |
| `old-backlog` | 4096776 | 60.5 million | Passed with the default budget. The conversion took 166 s and the drain 23 minutes |
| `postgres-redis` | 498dce3 | 0.9 million | Passed with all cores; 0 of 59,423. Three earlier runs on 5 or 6 shared cores had P8 timeouts, and the first also 451 P2 misses (fixed in e4b954d) |
| `overload` | 7ecad72 | 6.7 million | Passed; 5.0 million were refused |
| `cache-overload` | 7ecad72 | 2.1 million | **Failed** its limits on the steps' duration. Runs on 6 cores also had P8 timeouts; see backpressure.md |
| `stale-sender`, on a machine of its own | d1fbfb0 | 6.0 million | **Failed** its p99 limit; see backpressure.md |

## Repeat on 2381b4b

Up to four scenarios or audits ran at once, at a load average of up to 93. Each passed in its first run, with no application error.
The other scenarios of the first table are not part of this repeat.

| Scenario | Operations | Faults |
|---|---|---|
| `random-faults`, 21 new seeds: 21 to 29, 31 to 35, 41 to 44 and 51 to 53 | 21.8 million | 787 |
| `partitions` | 2.0 million | 19 |
| `membership-churn` | 0.7 million | 6 |
| `paused-process` | 0.8 million | 1; 0 of 59,659 stale writes accepted |
| `relay-faults` | 0.5 million | 3 |
| `rollback` | 3.0 million | 0 |
| `chained-changes` | 1.5 million | 0 |

## Failures

**Too few stale writes.** Both `paused-process` scenarios require 50,000 stale writes to reach the stores. Three runs had
fewer, with none accepted and no violation.

| Run | Stale writes | Evidence | Cause |
|---|---|---|---|
| 10 minutes, 67bbba4 | 43,493 | Stale cache writes took 1.7 s and passed at 2,070 a second, while healthy reads took 5 to 24 ms | `StaleRequestPacer` waited a fixed time after every fifth request, and timers were late. Fixed in 7325e22 |
| Short, 67bbba4 | 47,827 | The same rate, but healthy reads also took 0.3 to 2.5 s | That defect, and the next cause |
| Short, 7325e22 | 31,181 | Healthy reads took 0.4 to 2.9 s | The flood begins as four new JVMs compile, which 7 cores do not sustain. The passing run used a median of 10.4 |

**Timeouts with about 3 cores for 16 or 17 JVMs,** on 76c67c7. Neither run broke P1 to P7.

- `partitions` had 10,234 errors. Operations already took seconds before the first fault. But table reads succeeded while cache
  reads failed, because the cache's fixed timeout discarded every slow response. Fixed in 9795149; see leader-client.md.
- `paused-process` had 8,278 errors and 15,445 stale writes. Its table write p99 was 37 s before the fault. The examples that
  were read are timeouts of table and cache writes, which both call the cache, so the same defect is likely but not shown.

Two `random-faults` runs of seed 12, on 9795149 and 01ad3bd, were started on the same cores and history directory by mistake,
and were stopped with no result.

## Runs of 3131b6db

One run each, unchanged, with seed 1. None had a quiet machine. The first four had all 32 cores, at load averages from 1 to 105. The others had 10 cores of their own.

| Scenario | Result |
|---|---|
| `overload` | No violation or error. **Fails:** the contract took 5,017 ms, against 5,000 |
| `cache-overload` | No violation or error. **Fails:** the contracts took over 10 s, and a switch 15 s |
| `stale-sender` | No violation or error. **Fails:** the p99 ratio is 3.3, against 1.2 |
| `barrier-latency-19700` | Stopped before its first change. The leader had run out of its 20,000 file descriptors, of which probes of slow members can take 264 |
| `paused-process`, `rollback`, `chained-changes`, `partitions`, `random-faults` | Passed |
| `membership-churn` | **Fails** with 118,100 errors. Its 10 cores were saturated from the first deployment on |
| `postgres-redis` | No violation or error. **Fails:** 19,664 stale writes, against at least 50,000 |
| `redis-groups` | **Fails** with 8 timeouts, which led to [a fix](bugs/cache-backlog-after-step.md), and too few stale writes |
| `release-week` | No violation or error. **Fails:** a revert took 2.4 s, against 1 |

## Runs of d338818d

One run each, unchanged, with seed 1.

| Scenario | Machine | Result |
|---|---|---|
| `membership-churn` | Idle | Passed with no error. It uses about 22 cores, which explains the failure on 10 |
| `redis-groups` | Idle | Passed; 0 of 59,668 stale writes accepted |
| `barrier-latency-19700` | Idle | **Stopped** 60 s into its first change, which had not advanced. The load average was over 60, sessions timed out and reconnected, and the leader ran out of file descriptors. Their polls then [overloaded the table](bugs/outage-polls-overload-table.md) |
| `rollback`, `chained-changes` | 8 cores, with a shared disk | Passed |
| `old-backlog` | The same | No violation or error. **Fails:** the adaptive budget converted 19.6 of 30 million messages in the 15 minutes that the scenario allows |

## Runs of d4570c6e

One run each, with seed 1. None had a violation or an application error.

| Scenario | Machine | Result |
|---|---|---|
| `postgres-redis` | Nearly idle | Passed; 0 of 59,564 stale writes accepted |
| `release-week` | Nearly idle | Passed |
| `old-backlog` | 12 cores, with a busy disk | Passed, but only with the throttle lifted by hand after 8 minutes. The adaptive budget had converted 7 of 30 million messages |
| `slow-machines` | Idle | **Fails:** the p99 exceeds its limit in 2 of 15 faults, both of the coordinator. It also has 2.7 million excused misses, against at most 800,000; see below |
| `overload` | Idle | **Fails:** two of three contracts took 9.6 s, and the third passed the timeout of 10 s |
| `cache-overload` | Idle | **Fails:** a contract passed that timeout, and the switches took 4.8 to 7.5 s |
| `stale-sender` | Idle | **Fails:** the p99 ratio is 7.4, against 1.2 |

`barrier-latency-19700` ran on the following fixes, on an idle machine. It again made no step in its first minute, at a load average of 90, and was stopped.

**The misses of `slow-machines`.** Its limit dates from a checker that did not count a miss after any cache fault. The strict checker counts them all.
A copy with a tenth of the data, traffic and memory, and no change, compared the two commits:

| Counted misses, as a share of cache-only reads | 4c93bd3d | d4570c6e |
|---|---|---|
| No fault, so both checkers count every miss; one run | 12.3% | 12.2% |
| One replica restarts halfway; three runs | 6.4 to 6.9% | 11.8 to 12.1% |

So the checker is the probable cause. The limit was left as it is.

## Earlier runs

These were on commits from aa99e2c to a50802e, at load averages of 45 to 200.

| Scenario | Operations | Result |
|---|---|---|
| `rollback` | 2.2 million | Passed |
| `chained-changes` | 1.5 million | Passed |
| `old-backlog` | 60.5 million | Passed. 29,998,041 messages converted in 168 s, with the throttle lifted by hand after a minute; the drain took about 33 minutes |
| `postgres-redis` | 0.9 million | Passed in the fourth run; see redis-fence.md |
| `random-faults`, seeds 11 and 12 | | 27,472 and 15,892 timeouts with 2.5 cores each, which led to leader-client.md. The runs above had 3.7, so they do not repeat that condition |
| `paused-process-10-minutes` | | Timeouts and repeated elections while the machine was out of memory and froze for 15 s |
