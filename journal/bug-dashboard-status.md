# The dashboard showed a wrong status

Found by an independent tester (a model), area dashboard.

| Symptom | Cause | Fix |
|---|---|---|
| "rollback is possible" after the seal | The view read only the live versions | It reads the seal too |
| A flat chart while staging | Staged records were not shown | The chart counts them in the new version, and the legend names them |
| No count or alert for the quarantine of a check or job | The view ignored passes | It counts them, alerts, and qualifies "Can be deployed now" |
| The p99 of an operation that had stopped stayed | One timeout covered all operations | Each has its own |
| "correct the store's error" during a healthy contract | Every wait for a shard was an alert | It is one only beside an unready node or a store error |

**Still open.** For a moment after a leader change, healthy nodes are listed as not ready, and the rate can exceed its limit.

**Cost.** None.

**Test.** `DashboardTest.showsFailedCheckStagedRecordsAndSeal`, `AdaptiveBudgetTest.omitsP99OfOperationThatHasStopped`. The chart and the last row have no test.
