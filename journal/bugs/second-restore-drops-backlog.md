# A second restore of the queue lost its backlog

Found by an independent tester (a model) of the area "core". Cases: `second-queue-restore-drops-backlog`.

**How it showed.** After a recovery from older disks, the messages of a later backup were acknowledged without a handler
run.

**Cause.** The sequences that the first recovery skipped were reported as settled, which the table stores permanently.

**Fix.** Each partition of the built-in and the PostgreSQL queue keeps the skipped ranges, and leaves them out.

**Cost.** The markers of lost messages are never removed.

**Tests.** `EarlierGenerationTest.handlesBacklogOfBackupThatIsRestoredAfterAnOlderOne`,
`DatabaseRecoveryTest.reportsNoSequenceAsSettledThatRecoveryHasSkipped`.
