# `baseline` broke a trigger that copies whole rows

Found by reading, as a variant of the case `audit-trigger-whole-row`. Cases: none.

**How it showed.** After `baseline`, each write that fires `INSERT ... SELECT NEW.*` failed.

**Cause.** `baseline` and the expand of a mapped table add columns without the check of a column change.

**Fix.** Both run that check, and refuse before they alter the table.

**Cost.** Such a function must name its columns first.

**Tests.** `BaselineTest.refusesTableWhoseTriggerNeedsItsColumnCount`.
