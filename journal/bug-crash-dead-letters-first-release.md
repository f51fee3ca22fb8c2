# A crash of a separate queue database made messages of 0.1.0 dead letters

Found by a review of the documents (K15). Cases: none.

**How it showed.** Each undelivered message needed a replay.

**Cause.** They had no inbox sequence, and a crash cannot be told from a restore, after which a lost delivery may have
used one.

**Fix.** The coordinator assigns the missing sequences once after the upgrade. Only a state from before that still has
dead letters, because nothing links such a message to its steps.

**Cost.** One scan of the messages.

**Tests.** `PostgresQueueRestoreTest.deliversMessageOfFirstReleaseAfterCrash`.
