# `resume` left named jobs paused after a restore

- **Found by** an independent tester (a model), area operator's tools. Case: `resume-leaves-job-paused`, a regression.
- **Cause.** A recovery pauses every job, because a `job pause` may be lost, but `resume` knew only changes.
- **Fix.** The log marks the jobs that a recovery has paused, and `history` names them. `resume` continues those at their rate, and no job that an operator has paused.
- **Cost.** None.
- **Test.** `ChangeRestrictionTest.resumeContinuesOnlyTheJobsThatARecoveryPaused`.
