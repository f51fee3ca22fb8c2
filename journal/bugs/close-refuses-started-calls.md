# `close` refused calls that had started, and a later call hung

Found by independent testers (models), areas "client" and "history": `close-refuses-pending-writes`, `close-refuses-started-calls`,
`dead-letters-hang-after-close`.

**Cause.** `close` refused every later attempt, also the first one of a put that waited for its key, and each retry. Dead-letter calls bypassed
the runner, and waited for a closed timer.

**Fix.** The runner counts calls from their start to their result. `close` refuses new calls at once, and attempts only after those results.
Dead-letter calls are counted too.

**Cost.** Two atomic operations a call. **Test.** `TableClientTest.closeWaitsForWritesThatWaitForTheirKey`, `QueueConsumerTest.refusesDeadLetterCallAfterClose`.
