# One failed sync of a directory stopped the log's truncation

- **Found by** an independent tester (a model), with a library that injects `EIO`. Case: `failed-sync-stops-log-truncation`.
- **Symptom.** The node deleted no segment again, and stayed ready while its log grew.
- **Cause.** Recycling renamed the segment and then failed in the sync. Each retry failed, because the segment no longer existed.
- **Fix.** A retry skips the rename. The next rename in that directory makes both durable.
- **Test.** `SharedLogTest.repeatsRecyclingWhoseRenameTookEffectAndFailed`.
