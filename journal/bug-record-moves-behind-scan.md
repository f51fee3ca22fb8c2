# An update moved a PostgreSQL record behind a scan

- **Found by** independent testers (models), from the code. It has no case.
- **Symptom.** A delivery, or an `UPDATE` of an unmapped column, hid a record from the check of stored records, `residuals purge`, `remove messages` and `plan --all`. A table rewrite hid records from those commands.
- **Cause.** They scanned in physical order, like the backfill, but no count follows them.
- **Fix.** Their requests are `exhaustive`, and PostgreSQL answers those in key order. One call passes at most 2,048 rows.
- **Rejected.** An upper key as that limit: the server ends an index scan only by a row comparison's first column, so each call would read the rest of a producer's messages.
- **Remains.** If no unique index has the key columns in the mapping's order, with their collation and default operator class, each page would sort the whole table. Such a format is still scanned in physical order.
- **Cost.** Two transactions for each page, and random reads where the key does not follow the physical order.
- **Test.** `KeyScannerTest`, of which `findsRowsThatUpdatesMoveWithoutOrderedIndex` is expected to fail.
