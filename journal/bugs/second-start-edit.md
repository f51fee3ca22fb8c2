# A second `start_edit` replaced the first

- **Found by** an independent tester (a model), area "clients". Cases: `second-start-edit-not-invalidated`.
- **Symptom.** `is_invalidated` of the first ID was true while the cache still had the replaced row.
- **Cause.** The second call replaced the label of the transaction's changed rows, and its versions.
- **Fix.** A later call returns the existing ID, and adds its versions to the earlier ones.
- **Cost.** None.
- **Test.** `SqlWritersTest.keepsIdAndVersionsOfFirstEditInTransaction`.
