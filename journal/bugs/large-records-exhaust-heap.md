# A small request over large records exhausted the heap of every replica

Found by an independent tester (a model), area client. Cases: `batch-of-large-rows-crashes-table`, `settlement-of-large-messages-crashes-queue`,
`reads-of-large-row-crash-table`, `merged-batch-exceeds-frame`.

**Symptom.** 700 deletes of 900 kB rows ended all three nodes, again at each replay. So did settlements of large messages, and 3,000 reads of one row.

**Cause.** The limits counted only requests. A transaction kept every value that it read, and nothing counted responses.

**Fix.**

- A transaction keeps 4 MiB of read values, and a commit 4 MiB of current rows; the rest is read again. No result changes, so a log that crashed 0.2.0 now replays.
- A commit may keep 64 MiB of residuals, and returns its merged rows only up to 8 MiB. A first limit of 8 MiB refused batches of old builds that had worked. Logged commands of layout 4 have no such limit.
- A large record gets its own page, so deleting a small one does not copy it.
- The transport counts large responses until they are written. Above its limits a read gets `OVERLOADED`, and a write an unknown outcome.
- A group releases each result when it has delivered it. With only the transport's limit the nodes still crashed, because a round of reads kept all its results.
- A cache replica refuses the rest of a batch once its replies have 32 MiB.

A limit on a transaction's mutations was rejected: replicas can have different pages, so they would refuse different commands.

**Cost.** Large rows of a large commit are read up to three times. A commit that keeps more than 64 MiB of residuals is refused.

**Tests.** `ShardStateMachineTest.transactionKeepsOnlyItsFirstLargeValuesOnTheHeap`, `LargeRowTest`, `NettyTransportTest.refusesReadsWhoseResponsesExceedMemoryLimit`.
