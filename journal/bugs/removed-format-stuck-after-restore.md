# A restore of the coordinator left a removed format that could never change

Found by an independent tester (a model), area procedures. Case: `removed-format-stuck-after-restore`.

**Symptom.** A build brought the format back at its contracted version, with a change that no command could end.

**Cause.** The fence had no trace of a removed format, so the recovered coordinator kept the backup's state of it.

**Fix.** The fence keeps the last state of each removed format. A recovery adopts it, and ends the changes of every format that the fence lacks.

**Cost.** Each removed format stays in the fleet state.

**Test.** `RecoveryTest.recoveredCoordinatorLearnsOfRemovedFormat`.
