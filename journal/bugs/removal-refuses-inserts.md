# The procedure that removes Phasegate refused inserts

Found by an independent tester (a model) of the area "stores". Cases: `removal-refuses-inserts`.

**How it showed.** After one change, an `INSERT` without the library failed with `WRONG_VERSION`.

**Cause.** Step 1 dropped one of four triggers, and the version column's default was the baseline version.

**Fix.** Step 1 calls `release_table`. It drops all triggers, and gives a baselined table the default and the trigger
that it had before `enforce`, with the current version.

**Cost.** None.

**Tests.** `TriggerTest.admitsPlainWritesInWriteVersionAfterRelease`.
