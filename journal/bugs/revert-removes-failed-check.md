# A revert removed a failed check, and `can-deploy` waited for a silent worker

Leads of an independent tester (a model), area operator's tools. The tests reproduce both.

| Symptom | Cause | Fix | Test in `RecordPassTest` |
|---|---|---|---|
| After a revert, `apply` accepted the build whose converters had failed, and the quarantine list was empty | A check ended with the last build that had its converters | A check with failures stays until they are resolved, writers reach its version, or a build with that or a later version and other converters is checked | `revertedBuildStaysRefusedUntilItsFailureIsResolved` |
| `can-deploy` waited for its whole timeout beside a paused worker | The worker's open connection counted as a running check | The worker counts for two minutes after its last request | `deploymentWaitsForAConnectedWorkerOnlyWhileItAsksForRanges` |

**Rejected.** Keeping every failed check would let the list of an abandoned build hide that of its correction. A limit of 10 s without a lease had
[passed a failing build](incomplete-record-check.md) on a busy machine.

**Cost.** After a revert, `status` still shows the failed records. A correction without a new revision needs `quarantine retry`, as it does without a revert.
