# A named job added an error for each row to the log of PostgreSQL

Found by an independent tester (a model), area releases. Case: `job-postgres-logs-error-per-row`. It was a regression of 491bb934.

**Cause.** A job reads each row's marker with a commit that cannot succeed. On PostgreSQL that was a failed transaction: 386 bytes of log for each row.

**Fix.** The adapter answers such a commit with queries. The first fix did so only for an absent marker, so a repeated lease still waited for an application's lock on a row that was done.

**Test.** `MarkerReadTest`.
