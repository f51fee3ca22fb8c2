# A discard ignored an evicted process that ran again

- **Found by** an independent tester (a model), area operator's tools. Case: `discard-ignores-evicted-process`.
- **Symptom.** `residuals purge` and `remove messages` destroyed the acknowledged data of a process that had resumed behind a partition.
- **Cause.** The check looked only at members.
- **Fix.** It also refuses while a store hears an application that is no member, because that process's versions are unknown.
- **Cost.** Such a process of any build delays those commands until it reaches the coordinator or is evicted again.
- **Test.** `VerdictTest.evictedProcessThatResumesWithoutCoordinatorBlocksDiscard`.
