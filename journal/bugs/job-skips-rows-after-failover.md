# A named job skipped rows after a failover

Found by an independent tester (a model). Case: `job-skips-rows-after-failover`.

**Symptom.** A standby without the job's results was promoted. The job reported "finished", with 1,505 of 3,000 rows unchanged.

**Cause.** A conversion ends only with a count, so an old checkpoint costs it nothing. A job ends with its scan, whose checkpoint was ahead of the recovered table. Only checks started again.

**Fix, for every scan that no count follows.**

| Scan | Now |
|---|---|
| Named job | Starts again in each generation that follows lost rows, and after a recovery of the coordinator, which may have forgotten such a generation. The markers prevent a second result |
| The removal of a job's markers | Carries the epoch. A delayed request could have settled a recovered shard, which would then count every row as done |
| A repeated check or job | Begins once its shard has resumed, so no worker starts it on a former primary |
| `residuals list`, `residuals purge`, `remove messages`, `plan` | Repeat until one run lies within one generation (`GenerationScans`). They had followed the fence into the next one |

**Wrong first plan.** Restarting every job's scan would leave each job that finished long ago "without a worker" after any failover, because its code is usually deleted.
Keeping finished shards would miss a failover that loses the job's end. So the coordinator asks each shard whether it still has the job's watermark, with a `fenceDeliveries` for sequence 0, which no row has.
That needs no new method in any adapter.

**Cost.** An unfinished job reads its done rows once more. The commands read the status once more.

**Replay.** Commands of log encoding 2 and earlier restart no job.

**Tests.** `JobRecoveryTest`, `GenerationScansTest`.
