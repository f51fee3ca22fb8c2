# A Spring key contained its class's package

A lead from a review of 0.4.0 by a model, reproduced by `StarterTest.evictsEntryAfterClassOfKeyHasMoved`.

**Symptom.** After a build moved a record or enum to another package, its `@CacheEvict` left the entry that the other build read.

**Cause.** The entry's key had `Class.getName`.

**Failed attempt.** From cluster version 3, a key had the simple name, and a process refused a second class of that name. An independent tester (a model) showed that another process, which saw
`Seller.Id` first, read the entry of `Buyer.Id`. That wrong answer needs no change of code, and is worse than the bug, so the attempt is undone.

**Rejected.** A key of only the components has the same fault: `Email("a")` and `Username("a")` would share an entry.

**Left to try.** Keep the short key, store the full class name with the entry, and miss on another. An eviction then removes both classes' entry, which is safe. It needs a place for that name beside the value.

**Open.** `StarterTest.evictsEntryAfterClassOfKeyHasMoved` is expected to fail. `keyClassesOfOneSimpleNameShareNoEntry` guards against the attempt.
