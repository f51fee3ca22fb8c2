# A named job ran on its own result, and skips new rows

Listed by a model's review of the documents (X29).

**Symptom.** `quarantine retry`, or a lost lease, called the function again for rows that were done, with their new values. The commit was discarded,
but the function's other effects were not, such as a `put` of a result that no row ever had.

**Cause.** Only the commit read the row's marker.

**Fix.** The worker reads the marker after the row and before the call, with a commit that cannot succeed. A marker that is absent then was also absent when the row was read.
After a page of finished rows, the next page has the full size, and is read again at the function's size if it needs several calls.

**Failed attempt.** That commit ended the row's reservation, so `job-hot-row` never finished. The built-in table now keeps a reservation through a commit that expects an unassigned revision.

**No fix is possible** for a row that is created behind the scan, unless writes are refused. Each further scan can miss another row, and the shards finish at different times,
so only a stop of all insertions until the job is recorded as finished would close the gap. Such a row equals one that is created just after the job, which the application must write correctly anyway.
`jobChangesRowsThatAreCreatedBeforeItFinishes` is expected to fail.

**Cost.** A job makes one more request to the table for each row, before the next page is read. If the function throws on a reserved row, the reservation lasts until it expires, for up to 250 ms.

**Test.** `RecordPassTest.retryOfJobCallsTheFunctionForNoRowThatIsDone`.
