# A crash of a separate queue database made messages of 0.1.0 dead letters

Found by a review of the documents (K15). Cases: none.

**How it showed.** Each undelivered message needed a replay.

**Cause.** They had no inbox sequence, and a crash cannot be told from a restore, after which a lost delivery may have
used one.

**Fix.** The coordinator assigns the missing sequences once after the upgrade. Only a state from before that still has
dead letters, because nothing links such a message to its steps.

**No fix is possible for a backup of 0.1.0.** Take two due messages without a sequence. In the lost state one of them got
the next sequence, and its step committed. Delays, version requirements and `SKIP LOCKED` permit either order, and the
inbox records only the sequence. Both histories leave the same two databases, so any delivery repeats an effect in one
of them, and any omission loses one. A dead letter keeps the message for someone who can tell
(`PostgresQueueRestoreTest.deliversUnhandledMessageOfFirstReleaseAfterRestore`, expected to fail).

**Cost.** One scan of the messages.

**Tests.** `PostgresQueueRestoreTest.deliversMessageOfFirstReleaseAfterCrash`.
