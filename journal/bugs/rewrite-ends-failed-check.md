# Any rewrite of a failed record ended the failed check

- **Found by** an independent tester (a model), area releases. Cases: `backfill-ends-failed-check`, `moved-record-ends-failed-check`.
- **Symptom.** An earlier change's backfill, or an `UPDATE` of an unmapped column, touched a row that did not convert. The change then switched, and locked out the build that could read it.
- **Cause.** Another version or revision counted as a repair, and nothing converted the new value.
- **Fix.** The log entry that releases a record which still exists also restarts the check, as `quarantine retry` does.
- **Cost.** One more scan after the last such rewrite. A deletion and `quarantine repair` need none.
- **Test.** `RecordPassTest.rowThatEarlierChangeConvertsKeepsFailedChangeRevertible`.
