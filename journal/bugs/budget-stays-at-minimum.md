# The backfill's budget stayed at its minimum

- **Found by** a benchmark run that timed out (K24); the cause was read from the code and reproduced with a latency trace.
- **Cause.** A budget does not grow while p99 is above 70% of the permitted excess over its baseline. Only an excess above 100% led to the long stop that
  renews the baseline. So if a switch slowed the foreground by 15 to 20%, a budget that had once fallen stayed there, although the backfill did no harm.
- **Fix.** A budget below its initial value also gets a long stop in that range, if the short stops show no harm. A p99 that stays as high becomes the baseline.

| Slowdown | 1.14 | 1.16 | 1.18 | 1.19 | 1.21 |
|---|---|---|---|---|---|
| Mean budget 100 to 160 s after an incident, before the fix | 7.0 | 0.14 | 0.03 | 0.02 | 8 |

- **Failed attempts.** A stop whenever no signal set the budget, or whenever every signal had slack, also stopped a cache whose latency came from the table's
  backfill (`AdaptiveBudgetTest.slowsAStoreThatHarmsTheOperationsOfAnother`).
- **Not shown.** That this caused the benchmark's timeout. On a saturated machine every batch does harm, and the minimum is then the intended budget.
- **Cost.** Further long stops of 3 to 6 s, at most every 12 to 96 s.
- **Test.** `BudgetControlTest.leavesItsMinimumAfterASwitchThatSlowsTheForegroundWithinTheLimit`.
