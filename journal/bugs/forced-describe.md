# Library calls failed with `prepareThreshold=-1`

- **Found by** an independent tester (a model), area "spring". Cases: none (seen once).
- **Symptom.** A refused joined write aborted the application's transaction.
- **Cause.** The driver then describes every statement of a string first, which a failed transaction refuses.
- **Fix.** The library turns that mode off during its own calls.
- **Cost.** None.
- **Test.** `SqlTransactionTest.worksWithDriverOption`.
