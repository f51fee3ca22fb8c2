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
the old build's currency, in 12 of 2,500 random histories. Such a residual now inverts the checksum, and [names those parts](merge-size-limits.md). A checksum of both converters undid the demotion again after any hotfix (`hotfix-restores-masked-flag`).
Trying each field of each element by itself made a put of 1,000 lines time out (`overriding-put-times-out`).

**Rejected by reasoning.** Disabling the second rule for equal converters would lose a field whose source nobody edited, when another field stops masking it.

**Two edits.** The search changed one part of the record. `CompoundEdits` adds two kinds of earlier record: one in which the field named an element that has since been removed,
and one in which a sibling had the field's value, such as a billing address that became the shipping address. They ended 13 of the 15 failures in 10,000 random histories.
A search of all pairs takes quadratic time in a read, and its record can also follow an edit of one other field that masked the flag, where the flag must stay. Only a checksum of the source shows which was edited.
`FlagSources` stores one for each enum from which the converter derives a boolean of the residual, and a flag that would replace that edited enum is not restored. That needs no search, so it also holds in a list of any length.
It costs about 30 bytes for each flag, twice that in a list, and a conversion for each constant of its object's enums. Reusing `EnumSources` would also have dropped the flags that the new role still masks.
A source that is a text or number stayed open [until release 0.4.0](../merge-laws.md#law-2-undone-edits), since its checksum would be a guessable copy of an erased value.

**No fix is possible** for a residual of 0.2.0 after `down` is corrected without a revision (`upgrade-drops-omitted-flag`). `releasedRecordDoesNotShowWhetherOldCodeDemoted` gets equal bytes
from an omitted flag and from a demotion, with the same builds, so the coordinator's state is equal too. The demotion is plain use, and was preferred. A refusal of that build would also refuse every
correction that the manual permits before the switch. The same holds for a put that 0.2.0 stored beside a contradicting payload. The envelope's `hidden_fields_digest` cannot decide it:
its presence shows an old build's write, but the built-in table clears it when it keeps a residual through that build's `put`, so a demotion can lack it as well.
Marking the residuals that this release's old builds edit, and merging all others as 0.2.0 did, would keep the flag, and give back the rights of everyone who was demoted before the upgrade.

**No bug.** New code does not see an edit of a field that `up` ignores in this record, since no converter gives a value that has it. The edit stays stored, also through new code's write,
and takes effect once `up` reads it (`keepsEditOfAFieldThatTheConverterIgnoresInThisRecord`).

**Cost.** A residual grows by 6 bytes, and computing it takes one or two more conversions. A write that merges an older residual takes four more. **Test.** `MaskedFieldTest`.
