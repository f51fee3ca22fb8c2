# A restored coordinator forgot a rollback, and resumed a paused job

Found by an independent tester (a model), area operator's tools. Cases: `restore-forgets-rollback`, `restore-resumes-paused-job`.

**Cause.** The recovery ended a change whose version the fence had dropped as SUPERSEDED, which `apply` did not take for a rollback. It paused changes, and not named jobs.

**Fix.** A superseded change above the newest live version counts as rolled back. The recovery pauses every named job.

**Cost.** After a recovery, `job start` is needed for each job that should continue.

**Test.** `ChangeRestrictionTest.recoveredCoordinatorKeepsLostRollbackAndPausesJobs`.
