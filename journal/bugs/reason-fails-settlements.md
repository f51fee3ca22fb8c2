# One dead letter's reason failed a whole batch of settlements

- **Found by** an independent tester (a model), area "clients". Case: `latin1-reason-blocks-settlements`.
- **Symptom.** In a LATIN1 database, a euro sign in an exception's message made handled messages dead letters.
- **Cause.** The reason is stored as text, in one transaction with the other settlements.
- **Fix.** Unless the database is UTF8, each character outside ASCII is stored as `?`.
- **Cost.** Such a reason also loses the characters that its encoding has.
- **Test.** `PostgresQueueTest.storesReasonThatDatabaseEncodingLacks`.
