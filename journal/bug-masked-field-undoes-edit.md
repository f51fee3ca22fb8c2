# A hidden field that an edit made visible undid that edit, or changed a write

Found by an independent tester (a model), area "clients": `masked-field-undoes-edit`, `restored-field-changes-write`; and by a tester of the fix: `rebate-edit-undone`.

**Symptom.** Old code demoted an administrator to USER, and new code read the hidden flag of an editor. A put of lines in two currencies read back in one.

**Cause.** The second merge rule, meant for a corrected converter, took a source for unedited if the residual's own fields had their round-trip values. A masked field keeps that value through an edit.

**Fix.**

- `MaskedFields` looks for an earlier record that explains the residual with the present converters: another value at a changed path, or an absent object or element around it. If there is one, the edit wins. It checks only the fields that change the merged value (`demotion-undone-beside-other-edit`).
- The residual has a checksum of the converter that lost its fields, and a build with another one skips that search. A residual of 0.2.0 has none: it gets the search for another value, unless that converter declares a revision.
- A source field that returns to its stored value is a conflict if the source form then converts less like the stored record. It had undone a rebate that `up` deducts from the price.
- `WriteCheck` reads a write back if fields of the older version were restored in it, and drops those that change the value.

**Failed attempt.** The search also explained residuals that contradict their payload with no edit, because that payload has restored fields of its own. A rollback then changed
the old build's currency, in 12 of 2,500 random histories. Such a residual now inverts the checksum. A checksum of both converters undid the demotion again after any hotfix (`hotfix-restores-masked-flag`).
Trying each field of each element by itself made a put of 1,000 lines time out (`overriding-put-times-out`).

**Rejected by reasoning.** Disabling the second rule for equal converters would lose a field whose source nobody edited, when another field stops masking it.

**Still open.** The search changes one part of the record, so it misses an edit that only two changes explain, such as the removal of the primary element together with the reference to it.
`MaskedFieldTest.keepsRemovalOfThePrimaryElementAndItsReference` is expected to fail. A residual of 0.2.0 is the same after a demotion and after a faulty `down` that omitted the flag,
so a correction without a revision now loses that flag (`upgrade-drops-omitted-flag`); the demotion is plain use, and was preferred.

**Limits.** After 16 searches in one merge, further elements share the last result. A write that overrides an old field, which more than 16 elements have in the residual, drops it in all of them.

**Cost.** A residual grows by 6 bytes, and computing it takes one or two more conversions. A write that merges an older residual takes four more. **Test.** `MaskedFieldTest`.
