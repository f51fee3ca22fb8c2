# An edit of one element reset fields of the others

Found by an independent tester (a model) with random histories on 17 lines. The other rows come from comparing each element of a list of up to 1,000 with the same history on that element alone.

| Symptom | Cause | Fix |
|---|---|---|
| An edit of one line reset the old build's discount in the others, which 0.2.0 kept. So did a migration and rollback | A payload with restored fields can contradict the opposite residual with no edit. A difference that the converter cannot see was taken for an edit | The residual has a hash of the path and value of each such part |
| A write that overrode an old field in one of 17 elements dropped it in all | `WriteCheck` split at most 16 | It has no limit. `ConflictSearch` finds the elements in 3 trials if both versions have the key, and else in 2 log n |
| Above 64 elements, a field was lost that only the stored element permits | The filter's copy lacks the stored values, and its rejects were retried only all together | They are retried without the ones that `ConflictSearch` blames |
| Three edited elements lost fields that are valid only together, and two did not | Their conflicts formed one group, above the 8 fields whose subsets are searched | The group is split by object. An object with more fields is tried without each one |
| One demotion among 60 revealed flags was undone | 8 paths were probed | The bounds on probes, searches and retries now depend on the record's size |

**Wrong guess.** The limit of 16 was suspected for the first row, which occurs with 2 elements too.

**Failed attempts.** Restoring every such difference in a record that has one undid the end of a sale in another line, in 1 of 3,800 elements. A digest of the whole payload
held only until the next edit of any field. Taking the segment before the field for the element's key made a put of 3,000 nested prices time out (`overriding-put-of-nested-prices-times-out`).

**References between elements.** A constructor that checks them rejects each of the filter's copies, so 60 invalid references among 600 used all trials, and most valid ones were lost. Each restored field now renews
the trials, up to 2,097,152 / n in total, which can take seconds. Hundreds of invalid ones in a row still end the search; that test is expected to fail.
Throwing when the trials end was tried: it made a list unreadable whose references were all invalid, and which merges correctly (`readsLongListWhoseReferencesAreAllInvalid`). The write that causes the state is the old build's, which cannot run the merge.

**Limits.** Above 64 fields that all change the old record, only some are probed for a masked edit of a text or number, and above 128 the later ones share a result. In a list of more than 64 elements, conflicts
that no path attributes to one element get 65,536 / n trials, and at least 128. A larger object is not searched for two invalid fields among fields that are valid only together.

Release 0.4.0 [removed these limits](../merge-laws.md#law-4-search-budgets).

**Cost.** A put that overrides a field in 1,000 lines makes three more trials, of about 0.5 s each. A contradicted part adds 4 bytes.

**Test.** `LongListTest`, `ConflictSearchTest`, `MaskedFieldTest.rollbackKeepsOldFieldThatContradictedThePayloadWithoutAnEdit`.
