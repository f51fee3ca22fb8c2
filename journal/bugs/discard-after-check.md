# A destructive command discarded a new release's data

Found by an independent tester (a model), area releases. Cases: `remove-messages-discards-new-release`, `purge-erases-new-release`,
`discards-missing-from-history`.

**Symptom.** A release that started while `remove messages` or `residuals purge` ran lost its acknowledged messages or fields. Neither command was in `history`.

**Cause.** The commands checked the builds once and then scanned. A build whose version is already registered raises no epoch.

**Fix.** `DiscardGuard` checks after each page is read and before it is changed, and each change is conditional on the revision that was read. A writer is
admitted before it writes, so the check knows every writer of the page. The coordinator first imports the processes that shards admitted. It also counts the admissions of each version, which reveals a
release that has already stopped again. The first discard is preceded by an audit entry. `dead-letters replay` and commands without a change now reach `history FORMAT` too.

**Rejected.** A lock in the coordinator's log would let a killed command block deployments.

**Cost.** For each page of 256 KiB with a match: one coordinator call, and one write on each table and queue shard. The commands need every such shard.

**Test.** `DataCommandsTest.discardsNothingOfReleaseThatRanAfterCommandBegan`, `DeadLettersCommandTest`.
