# Erasure by a build that lacks a residual's version

## Problem

New code wrote `first` and `last` while version 1, with `name`, was the write version. Old code then cleared `name`, and
carried the residual with both parts along. After a rollback no build could ever merge it, so the parts stayed.

A wrong removal loses a field (P2), while a missing one only keeps bytes that no read returns.

## Options

| Option | Outcome |
|---|---|
| Encrypt a part with its round-trip value | Not built. A corrected `up` changes the key, and loses the part |
| Encrypt a part with its source field | Not built. A name can be guessed, and 0.1.0 cannot read the residual |
| Infer on samples which edits make the merge discard a field, and record that in the residual | Built (db884a9, 15402ea), and removed: it lost fields. It also added 75 ms to a cold start of 880 ms |
| Run the merge on each record for each erasing edit | Not built. It is exact only for a write that changes nothing else, and quadratic for lists |
| Remove only what old code saw whole and removed from the record, as traced on that record | Chosen. 0.1.0 ignores the dependencies |

## Why the inference failed

It required that the merge discard a field in every trial edit, with the smallest and the largest sample value. An independent
review wrote six ordinary converters against it, now in `ErasureTest`. Four lost a field that the merge keeps:

| Converters | Edit by old code | Lost |
|---|---|---|
| `name` is the company if `type` is `company`, and otherwise first and last name | Renames the company | The contact's name |
| `endHour` becomes `durationMinutes` | Moves start and end together | 90 minutes read as 60 |
| `up` always adds the channel `sms`, disabled if absent | Removes that channel | Its hidden sound |
| `address` and `formerAddress` become one object and a flag | Moves the address | Its hidden street |

More samples cannot repair the second and the fourth: each edit alone does discard the field. No finite set of trials predicts a
merge after an arbitrary edit, so the rule no longer tries to.

## The rule

- A text is a copy if, on this record, a marker appended to it appears in the payload and comes back through `up`. The first
  condition excludes a hidden field that happens to equal a visible one. The second excludes a derived label that old code recomputes.
- An element is shared if both versions have its key under the same names, and `up` adds no element to the emptied list. Equal
  values alone are no evidence: a generated position equals a quantity.
- Old code removes either only when the text or key occurs nowhere in what it writes, so a move removes nothing.
- The merge's second rule would accept one part of a text without the others. So the remaining parts get a checksum that never
  matches, and a text that also depends on a hidden field that is no copy, such as on an initial, has no dependencies.

The trace costs up to three more converter calls for a record with a split text, and one for each list with hidden fields.
A residual with dependencies is exempt from the store's carry-over in a put without a read, which costs that put a conflict and a read.

## Null sources

A review found that this rule kept the birth date 19800517 after old code had cleared the year 1980. It also refuted that no read returns
such bytes: after old code cleared an address and later stored another, the merge gave it the erased street.

So a write now clears each candidate source of its record, and runs `up` and the merge. If both leave null, the residual names that source.
Old code removes the fields when the source is null and each of its texts occurs less often than before, which excludes a move. It
renews those counts in each write, and they are keyed by hashes, so the residual holds no copy of a shared text. The sources have
their own field, because an earlier build would take them for list dependencies. A candidate costs one conversion, and a merge if it passes.

## Collections, merge functions and higher versions

| Case | Rule | Rejected by reasoning |
|---|---|---|
| A source within an element | All elements share two trials, in which alternate ones are cleared. The source's path names the list's key, which the old codec may lack | A trial for each element is quadratic. One trial for all would erase the street of an element that falls back on another's address |
| A merge function | The trial runs it with and without the fields, and requires equal results | Checking only the cleared path loses a value that the function moves to another field |
| A residual two or more versions above | Each downward conversion extends the dependencies to its target, with the same trials. An upward one drops them and renews the counts | Trials on the composed converters need the residual's codec, which the build that rolls back may lack |

The tests found a loss in the merge itself. A list without a key in the old version differs as a whole, so an edited year conflicted
together with the parts of an unedited split name, and "Mary", "Smith" became "Mary Smith", "". The merge now retries such fields by element.

`ErasureBenchmark`, microseconds of CPU time for a write of the new build, in three runs of all variants side by side at a load average near 120:

| Residual | Without null sources | Null sources outside collections | All rules | Old build's write, before and after | Bytes, before and after |
|---|---|---|---|---|---|
| An added field | 9-14 | 10-14 | 13-14 | under 1.1 | 228 |
| A date and a street | 5-14 | 79-145 | 109-145 | 0.6-0.7, 7-9 | 297, 381 |
| The same, two versions above | 6-9 | 56-76 | 95-116 | 0.6, 7-8 | 297, 465 |
| A street in each of 3 elements | 15-16 | 15-17 | 253-302 | 8-11, 17-18 | 524, 836 |
| In each of 1,000 | 2,600-3,100 | 2,800-3,200 | 50,000-53,000 | 1,300-1,400, 4,100-4,600 | 102,914 and 207,514 |

The cost is linear but high. It is probably the merge of each trial, which has conflicts by construction; no profile was taken. A write after the
switch pays it too, because its simulated rollback must know the record's size.

## Refinements

Old code changed 19 dollars to 25, and the hidden 1999 cents stayed. They even returned with the 19. Trials of single edits covered only 0 and constants, because no trial predicts
the merge after another edit. But one fact does: if `down` computes the source from that field **alone**, restoring the field undoes every edit of the source.

`FieldEffects` finds such fields on samples, once for each format. That excludes the earlier counterexamples, in which a flag, a start time or a paid amount also affects the source.
A trial of two conversions then confirms it on the record, since a branch on a text, such as `type`, is invisible in samples. The residual has the source's digest, and old code removes the
field with any other value. The same analysis finds a renamed object or list, which then follows the rules of one that keeps its path.

- **Failed attempt.** A list whose first element is the source passed for a refinement, and an edit erased all its other elements. One of the [ordinary histories](declared-rules.md) found it. The field must be a scalar.
- **Accepted.** If only a particular text selects another branch, and old code overwrites the source and sets that text in one write, the digits are erased although the merge would keep them.
  A value without further digits is lost by the same write.
- **Rejected by reasoning.** Marking the source as edited without removing the field stops the return, but keeps the bytes.

The merges in the trials were 90% of a put. A refinement needs none, and neither does an object that alone determines its source: one conversion shows that restoring it brings the source back.
CPU time of a put by the new build, the fastest of 12 rounds on a busy shared machine. These are only indications:

| Residual | Release 0.3.0 | With refinements | Also without the object's merge | Bytes, before and after |
|---|---|---|---|---|
| A date and a street | 149 us | 81 us | 36 to 42 us | 402, 370 |
| A street in each of 1,000 elements | 128 ms | Not measured | 23 to 24 ms | 207,562, unchanged |
| Cents in each of 1,000 elements | | | | 54,853, 121,673 |

The first such put of a process also pays for the analysis: 190 to 270 ms for the first row, against 140. An earlier measurement of release 0.3.0 gave 387 us and 157 ms.

## Not covered

A field that determines its source only together with others; sources without a text, number, time or UUID, whose move no count would show; and parts of an opaque value
or of a list that is stored whole, which old code cannot decode. Blanking the visible parts of an opaque value before storing it would change what a merge function gets as `previous`.
They stay until a merge or a purge.
