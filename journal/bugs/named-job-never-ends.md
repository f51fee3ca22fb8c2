# A named job never ended, or quarantined every row

Found by independent testers (models), areas releases and operator's tools. Cases: `job-slow-function`, `job-hot-row`, `job-mapped-columns`, `job-trigger-exception`.

| Cause | Fix |
|---|---|
| A page had 4,096 bytes, and progress was reported after a page, so a slow function lost each lease after 45 s | A page starts with one row and holds a second's work. A lease that ends cancels its batches |
| A conflict was repeated without limit, behind other pages and without a reservation | The repetition takes a thread first, and then reserves the row for 225 ms, three times. After 10 s the row is quarantined and the scan continues |
| The write lacked the older versions' columns, and left cascaded rows to the coordinator's replay | It has them, and invalidates those rows |
| A trigger's exception failed the whole lease | It quarantines the row, if a commit that writes nothing still works |

**Rejected.** The ordinary reservation lasts 25 to 50 ms, which is shorter than one lookup.

**Cost.** A writer of a contended row can wait 250 ms, three times for each job.

**Test.** `JobPageSizeTest`, `RecordPassTest.jobPassesRowThatIsRewrittenDuringEveryCall`, `PostgresChangeTest.namedJobWritesOldColumnsAndQuarantinesRowThatTriggerRefuses`.
