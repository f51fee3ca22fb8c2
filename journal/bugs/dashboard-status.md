# The dashboard showed a wrong status

Found by an independent tester (a model), area dashboard.

| Symptom | Cause | Fix |
|---|---|---|
| "rollback is possible" after the seal | The view read only the live versions | It reads the seal too |
| A flat chart while staging | Staged records were not shown | The chart counts them in the new version, and the legend names them |
| No count or alert for the quarantine of a check or job | The view ignored passes | It counts them, alerts, and qualifies "Can be deployed now" |
| The p99 of an operation that had stopped stayed | One timeout covered all operations | Each has its own |
| "correct the store's error" during a healthy contract | Every wait for a shard was an alert | It is one only beside an unready node or a store error |
| Healthy nodes "not ready" after a leader change | A new leader suspects every member | A node is listed only after its time to reconnect, and a suspect is no alert |
| A rate above its limit after a leader change | The rate included the staged records that the first count found | It counts only what workers report |
| `PG006` under "Obsolete columns" after a restore | Any failed cleanup was listed | The wait for a generation is not |

**Cost.** A node that fails together with the leader is listed about 2 s later.

**Tests.** `DashboardTest` has each of the first five rows; the seal and the brief waits get an edited status. Also `AdaptiveBudgetTest.omitsP99OfOperationThatHasStopped`,
`VerdictTest.newLeaderListsOnlyTheNodesThatFailToReconnect`, `StagingTest.newLeaderCountsNoEarlierWorkInTheRate` and `SchemaMonitorTest`.
