# The merge's four laws, and what enforcing them took

## Problem

The merge had 11 known issues and no statement against which a result was right or wrong. After [declared rules](declared-rules.md) were rejected,
four laws took that role. They are in `docs/reference/lossy-changes.md`, and `MergeLawsTest` checks them on random changes against an oracle that knows the rules. `PLAIN` converters
copy and truncate. `HASH` converters are arbitrary pure functions, a quarter of them with three results, so coincidences are frequent.

## Law 4: search budgets

| Bound | Now |
|---|---|
| Trials of retried fields, their extension, three passes | Removed. A pass repeats while it restores a field |
| Searches, paths and texts of `MaskedFields`; one result shared by later elements | Removed. In a long list each element is searched on its own copy, because searching all on the whole record takes cubic time |
| Four fields of a conflict, against eight of a constructor's rejection | One rule, applied to each element, so that two elements give the result of 200 |
| `ConflictSearch` guessed causes from keys above 256 candidates | Removed. It could blame an element for its neighbor's conflict. Its trials no longer compute erasure sources, so the exact search is faster than the guess was |
| Every subset of at most eight rejected fields of an object | **Stays**: the problem is exponential. A larger object is tried without each field, and now also by pairs |
| 64 elements, from which `ElementFilter` tests copies | Stays, and only selects the order of trials |

**Failed attempt.** With the budgets simply removed, every unedited field that the filter rejects got its own trials. A put that nulls an object in 1,000 elements took 6.1 s
for 0.8, and a read after 1,000 demotions 6.2 s for 1.4. A field that fails on its copy and is also the only cause of a conflict in the whole record now gets no more trials,
unless the residual has contradiction hashes. That shortcut first lost 757 elements of `HASH` lists, because a copy has the source form in place of the stored record.
It now applies only if the two agree at every conflicting path.

CPU milliseconds for 1,000 elements. These are single runs on a busy shared machine, so they are only indications:

| Operation | Release 0.3.0 | Now |
|---|---|---|
| A put that nulls an object with a dropped field in each | 840 | 880 |
| A read after every member was demoted | 1,400 | 490 |
| A read after half of all references became invalid | 140, keeping 0 of 500 valid ones | 920 to 1,480, keeping all |
| A put that overrides an old field in a third of them; the same in 3,000 | 3,040; 9,700 | 360; 770 |

With `HASH` converters, a write can keep either of two old fields that exclude each other, and which one can depend on the other elements: 2 of 400 elements differed
from the same history alone. Both results obey laws 1 to 3, so the test demands equal results only of `PLAIN`.

## What depends only on the types

`FieldEffects` gives one sample a field of another, and records which parts of the result change, which take the other sample's value, and which change every time.
It runs once for each field that a residual has and that is not simply hidden. Four fixes and the [cheaper erasure](erasure.md#refinements) use it.
Its facts never suffice to remove data: each use adds a trial on the record, or a checksum.

**Failed attempt.** It first analyzed every part of each lost object in both directions, which was 71% of a test with large Protobuf types. Limited to scalars and outermost containers it is 46%, against 27% for `addVersion`.
So the first lossy put of a very large type can take seconds.

## Law 2: undone edits

| Case | Cause | Fix |
|---|---|---|
| `down` orders two fields, or takes their minimum | The edited value is outside `down`'s range, so no source form shows it | An edited field is not replaced if the result's round trip lacks the edit, unless `down` ignores the field |
| A text and a number masked a flag | Only enums had a checksum, because that of a text would outlive its erasure | Each source whose edit can leave a field's round-trip value unchanged has one. Old code replaces it by a constant when it edits the source |
| A corrected `up` changed a written default in an edited element without a key | Only the merge function can match that element, and it had no earlier list | The residual has the list as a snapshot, which only a corrected build passes on |

**Rejected by reasoning.** Refusing a list with a merge function and no key would refuse documented programs. Matching by the hashes of an element's values cannot follow a function that ignores case.
Digests of all payload fields would make rule 2 exact, but cost every lossy conversion of the backfill.

The test of the third case could never have passed: its merge function returned the earlier element whole, with the key from before the edit. It now takes only the currency.

## Law 3: losses that random histories found

The first two were the 2 of 5,000 that the prototype's oracle had found. The others came from `MergeLawsTest`, whose oracle also checks edited rules, computed defaults, migrations and rollbacks.

| Symptom | Cause | Fix |
|---|---|---|
| An input of a derived old field was lost | `up` reads that field, but only into a new field that `down` ignores | Such a field counts as derived |
| The same, after old code cleared the derived field | An ignored field with its constant counted as a state code | That holds only for enums, booleans, and fields that no sample varies |
| The same, beside a field that returned to its stored value | The check that only derived fields changed saw that field too | It compares the form with and without the derived changes |
| A rollback of an unedited record changed old fields | The residual contradicted its payload, and the evidence for that failed | Such a residual also has the whole payload's hash, and is restored whole while that matches |
| The same after an edit of another field | Contradiction hashes were consulted after a check that they make unnecessary | They come first, and also cover a change towards the stored value that would conflict |
| A field that returned its source to the stored value was rejected | A new field that is only derived counted as a lost input | It counts only if it affects the source form |
| Two fields that are valid together were lost | Alone they change different source fields, so they formed two groups | The unedited groups of an element are tried together first, and then without each one |
| One of three such fields was lost | Another group looked unedited by coincidence and spoiled the first trial. The bisection then restored two, which excluded the third | That trial is repeated without the fields whose source checksum shows an edit |
| A written null became the derived value | An erasure trial took the restored null for a discarded field | A null field has no source |

**Wrong guesses.** A field first counted as derived if no probe changed its round trip. That also held for a real source whose converter has three results, and undid 3 edits in 12,000 histories.
And the new check of law 2 took a field for edited that erasure had only marked so.

The prototype's oracle then ran in batches of 50,000 histories with new seeds. `PLAIN` never lost a value. Three `HASH` batches lost one each, which gave the last rows about groups.
The final code passes two of those seeds (the third passed one commit earlier), and 100,000 histories of each kind with further seeds. `MergeLawsTest` passes 20,000 with another. Rare coincidences of that kind may remain.

## Refusals

| State | Decision |
|---|---|
| A proto2 extension of another file, or one that a converter reads | A descriptor does not name its importers, so `ProtobufCodec.of` requires a registry for an extendable type. Converters get the parsed message |
| An opaque codec without `describeLayout` | Refused at admission, for a version that is not yet registered. `addVersion` would have been earlier, but adding a layout changes the fingerprint, so a program with a registered version would have had no way out |
| A corrected `down` in a change that 0.2.0 began | Refused without `withRevision`. The coordinator compares it with the remembered build of 0.2.0 |
| A changed key in such a change | The coordinator records the keys of the first later build, and refuses others until the contract. A higher revision of `up` replaces them, since that first build may be the wrong one |

That first build cannot be compared with anything, because 0.2.0 registered no keys. Release 0.3.0 therefore failed each read of a record that fits only another key, which also hit a
[correct record](bugs/list-keys.md). Reads now use the declared key. Conversions keep the check, so the check of stored records still refuses such a build, and the backfill discards nothing.
The correct record is then quarantined until it is written. A change that a build of 0.3.0 has joined is not protected, because that build replaced the mark of 0.2.0.
