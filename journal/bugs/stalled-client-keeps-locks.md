# A stalled client kept its locks

Found by an independent tester (a model) of the area "stores", and one of "spring". Cases:
`paused-client-application-name`, `stalled-commit-blocks-all-enqueues`.

**How it showed.** Other processes timed out on its rows, or waited for the outbox counter indefinitely.

**Cause.** Stalled transactions were found by `application_name`, which a URL or an application's pool replaces. The
wrapper's commit waited for the counter with no timeout.

**Fix.** Each transaction of the library appends a suffix to the name. `allocate_outbox_sequences` terminates a holder
of the counter that has waited for its client for a second.

The counter has since become [128 writers](../postgres-queue.md), of which a stalled commit holds one, so that termination is gone.

**Cost.** One setting in each transaction, and one subtransaction in each commit with messages.

**Tests.** `FenceTest.marksItsTransactionsWhateverApplicationNameConnectionHas`,
`givesEachRunningCommitAnOutboxWriterOfItsOwn`.
