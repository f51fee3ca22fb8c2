# A Spring key contained its class's package

A lead from a review of 0.4.0 by a model, reproduced by `StarterTest.evictsEntryAfterClassOfKeyHasMoved`.

**Symptom.** After a build moved a record or enum to another package, its `@CacheEvict` left the entry that the other build read.

**Cause.** The entry's key had `Class.getName`.

**Fix.** From cluster version 3, it has the simple name. Two classes of one simple name in one cache are refused. Each `put` and eviction also deletes the key of the other cluster version, because processes adopt it at different times.
The fix cannot hold earlier, while 0.4.0 reads and evicts only the long key.

**Rejected.** A key of only the components would also survive a rename, but `Email("a")` and `Username("a")` would then share an entry, which is a wrong answer in a program that works today.
A process cannot tell a renamed class from such a second one, so a rename stays open (`evictsEntryAfterClassOfKeyWasRenamed`). Reading the long key after a miss would bring back an entry that a moved class cannot evict.

**Cost.** One more delete for each `put` and eviction of such a key. Those entries miss once after the finalization.

**Tests.** That one, and `keepsKeyOfPreviousReleaseUntilFinalization`.
