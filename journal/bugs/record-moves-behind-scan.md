# An update moved a PostgreSQL record behind a scan

- **Found by** independent testers (models), from the code. It has no case.
- **Symptom.** A delivery, or an `UPDATE` of an unmapped column, hid a record from the check of stored records, `residuals purge`, `remove messages` and `plan --all`. A table rewrite hid records from those commands.
- **Cause.** They scanned in physical order, like the backfill, but no count follows them.
- **Fix.** Their requests are `exhaustive`, and PostgreSQL answers those in key order. One call passes at most 2,048 rows.
- **Rejected.** An upper key as that limit: the server ends an index scan only by a row comparison's first column, so each call would read the rest of a producer's messages.
- **Second attempt.** A format whose unique index had another column order, direction, collation or operator class was still scanned in physical order. `KeyOrder` now reads the order from the index.
  A row comparison needs one operator for all columns, so a page is the concatenation of one index range for each key column. A position names its order, and the table starts again if another index has replaced it.
  Every unique index is a B-tree, so only a table that has lost its index is refused.
- **Cost.** Three transactions for each page, and random reads where the key does not follow the physical order.
- **Test.** `KeyScannerTest`.
