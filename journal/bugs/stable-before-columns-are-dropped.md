# `status` showed STABLE while the old columns remained

**How it showed.** A long transaction kept the contract from locking its table. `status` showed STABLE and nothing else, and `wait --until stable` returned, while a replaced key still had its old type.

**Cause.** The contract step only fences the old version. The store drops the columns afterwards, and the leader reported only its failures that are not retryable. A lock timeout is retryable.

| Option | Result |
|---|---|
| Drop the columns inside the step | The drop must follow the fence, and the step would hold every other format for as long as the table is busy |
| Log the phase STABLE only after the drop | A new command and a new state between the fence and the end, in which no rollback is possible. A restore can also undo the drop. Not built. |
| Report every failed attempt | Says nothing during the contract's scan, or before a new leader's first attempt |
| Report MIGRATED until the drop | The phase would go backwards with each new leader, and suggest that a rollback is possible |
| **The leader asks the store, and the change has a blocker until the answer** | Chosen |

The question is the existing report, which runs beside the steps, so a later version's backfill or failure does not hide it. The leader keeps the answer in memory for one generation.
`status` prints `dropping the old columns` in place of the phase, the dashboard shows the blocker, and `wait --until stable` waits. The logged phase still means that the old version is fenced.

**Cost.** Five reports a second while a drop is outstanding, and one for each table after an election. Until that one, a new leader shows the blocker for finished changes too.

**Test.** `SqlTableChangeTest.showsStableOnlyOnceOldColumnsAreDropped`.
