# A removed format came back without its dropped table

- **Found by** an independent tester (a model), area "operator". It has no case.
- **Symptom.** After `remove format` and `DROP TABLE`, a build restored the format, and its writes and a second removal failed.
- **Cause.** The format's definition outlived the table, and only a format without one gets a table.
- **Fix.** A step that restores a format first deletes its definition if the table is gone.
- **Cost.** One more catalog query in each proposal and fence.
- **Test.** `TriggerTest.createsDroppedTableOfRemovedFormatAgain`.
