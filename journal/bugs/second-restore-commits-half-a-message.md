# After a second restore, a handler committed half of a lost message

Found by an independent tester (a model). Case: `lifecycle/second-restore-commits-half-a-message`.

**Symptom.** A process was paused between two steps during the second restore of one backup. It committed 8 of 8 second steps, whose messages and first steps were gone.

**Cause.** Both restores began generation 5, and a delivery compared only that number.

**Fix.** Deliveries, settlements, the outbox relay, marker cleanup, producer IDs and the scans of commands compare the generation together with its [lineage ID](../restore-identity.md#processes).

**Cost.** None beyond the ID.

**Tests.** `RepeatedRestoreTest.refusesStepOfDeliveryThatSecondRestoreOfOneBackupHasLost`.
