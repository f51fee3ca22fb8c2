# State from before a generation acted after it

Found by an independent tester (a model) of the area "stores". Cases: `restore-drops-messages`, `failover-step-twice`.

**How it showed.** Restored messages were deleted without a handler run, and steps took effect twice after a failover.

**Cause.** Settled ranges and deliveries did not know their generation. A retry after a fence refusal carried them into
the next one.

**Fix.** Each has the generation of its read. A step of an earlier generation is refused, and its settlement becomes a
release, because the table may have lost the step. Settled ranges are sent, and outbox entries are enqueued and removed,
only in the generation of their read; both requests are now fenced. The code is shared with the built-in stores.

**Rejected.** Dropping the settlement: the message would wait for its visibility timeout, and use an attempt.

**Cost.** After every generation, the handlers that were running run again, without using an attempt.

**Tests.** `EarlierGenerationTest`.
