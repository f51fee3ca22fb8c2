# A changed, absent or missing list key was accepted

Found by an independent tester (a model), area "client": `list-key-changed-by-hotfix`, `list-key-only-in-new-version`,
`renamed-list-without-key`.

| Symptom | Cause | Fix |
|---|---|---|
| A hotfix with another key read no notes | A path has the hash of a key, and not its field | The residual names its keys, and the merge uses those. A residual of 0.2.0 reveals its key only if it holds a whole element |
| One edit lost the IDs and notes of all lines | The key was null after a round trip, so the residual held whole elements | `addVersion` refuses a key that is constant after the samples' round trips, and a write whose keys become equal fails. If `up` derives another key from the element, the elements are paired by index, and the assigned key is an ordinary hidden field |
| A new photo got a removed photo's caption | A renamed list was recognized only by shared field names | `addVersion` refuses a list that keeps its size in a round trip while a field of its elements becomes constant. An edited element is matched by index only if it keeps a text or number |

**Rejected by reasoning.** Refusing each key that differs after a round trip would refuse correct builds: a list that is hidden or
widened from one value, and a key that `up` derives, which random samples never have. A key in the converter identity would not be
checked before the switch, where the loss occurred.

**Failed attempts**, found by an independent tester (a model) of the fix. Inferring the key of a 0.2.0 residual from a field that matches all its paths gave a
deleted comment's note to the reply that names it as its parent (`inferred-list-key-moves-fields`). A list that 0.2.0 stored whole was not merged once it
had the demanded key (`required-list-key-loses-stored-fields`). A key that the converters look up is constant on samples, and was refused
(`mapped-list-key-refused`); the samples now prove nothing if the elements of both versions seem to have a hidden part. And 0 did not count as a kept
number (`renamed-element-loses-cents`).

A renamed list that dropped as many element fields as it added passed for one with a lookup. It now does only if either converter also throws when its field is null,
which shows that it reads the field. Demanding that of both refused a lookup from an `int` (`renamed-list-with-primitive-lookup`). A lookup that never throws on null needs a key or `declareLossless`, like one in a list that keeps its name.

**A key that is changed while residuals of 0.2.0 exist.** A read or conversion is refused if the residual has fields of two or more elements, the declared key finds none of them, and another field finds all,
is distinct in every element, and names no present element. So `plan`, the check of stored records and the backfill report the build, and the earlier key still reads the record. A put replaces it.
Merging by that field was the failed attempt above. The cost is one more conversion for such a residual, and a refused record if old code replaced all those elements by ones that name them.

**No fix is possible** in the reader if only one element has hidden fields, because a refusal would hit every reply to a deleted comment. `releasedRecordDoesNotDetermineItsKey` builds two equal records:
in one the note belongs to the element and the key has changed, in the other it belongs to a deleted element that this one mentions.
The coordinator cannot refuse that build either: 0.2.0 registered no keys, so the first build after the upgrade looks the same with either key. Pinning that build's keys would
refuse the revert to the right key, which is the only way to read those fields again.

**Cost.** `addVersion` converts 72 more samples in a direction with a list of objects. A residual in such a list names the keys.

**Test.** `ListKeyTest`.

**A regression of that refusal.** An independent tester (a model) showed the refused record with an unchanged key (`replaced-elements-make-row-unreadable`). Since release 0.4.0 only conversions
make the check, and [the coordinator compares keys](../merge-laws.md#refusals).
