# `residuals purge` fired the application's triggers

- **Found by** an independent tester (a model), area operator's tools, as a lead.
- **Symptom.** On PostgreSQL an audit or `updated_at` trigger ran for each purged row, although none of the application's columns had changed.
- **Cause.** A purge used the request of `quarantine repair`, which does change the row.
- **Fix.** The request says that only residuals change, and the adapter then commits it like a conversion.
- **Cost.** A purge extends the triggers' `WHEN` conditions, as a backfill does.
- **Test.** `TriggerTest.firesTriggersForRepairUnlessItChangesOnlyResiduals`.
