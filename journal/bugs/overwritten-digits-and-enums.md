# Overwritten digits and enums stayed in residuals

Listed by a model's review of the documents (K8 and K9), and of the tests that an earlier change had removed (T8).

**Symptom.** Old code set a birth year to 0, and the date stayed in the stored bytes. It changed CANCELLED to PAID and back, and new code read REFUNDED.

**Cause.** Erasure knew only null sources, after a rule that inferred from samples had lost fields.

**Fix.** `OverwrittenSources` tries 0 for each number, and every constant of each enum and boolean, beside a lost field of this record. It runs the merge on that payload
with and without the field. If the results are equal, the residual names the payload's digest, and old code removes the field when it writes exactly that payload.

**Failed attempts**, found by an independent tester (a model) of the fix. A total of due and paid dollars seemed to have one source while the other was 0, and a payment
lost its cents (`moved-number-loses-cents`). That rule named a value of a field that seemed to be the only source. A digest of its siblings would still miss a source in a string or in another object. Taking a renamed object or
list for a null source lost the hidden fields of one that old code moved and edited (`moved-object-loses-fields`, `moved-map-entry-loses-fields`). That rule was removed.
A renamed object or list now gets the same trial as a number, which is valid for one payload only.

Two extensions of the trials were run and dropped. Letting the trial with 0 stand for any other value of that number, with the rest of the payload unchanged, removed the digits, and lost a field in three tests:
a sentinel value, a total of two fields, and a count that the edited field only bounds. Trials for each element of a list took 6.5 ms in place of 0.7 ms for a put of 30 lines, with 46% more bytes, and still missed `removesRefinementWithinOneElement`, which has several edits.

**Why no rule can be complete.** Old code decides from the residual and the payloads alone, and the residual comes from finitely many calls of the converters. For a payload that no call has seen, there are converters with the same results in those calls
whose merge uses the field. Removing it loses their data, and P2 takes precedence over erasure.

**Still open**, with tests that are expected to fail in `ErasureTest`: the digits of a number that gets another value than 0, which the sentinel test shows
to be indistinguishable for a build without the converter; any refinement within a list, or after several edits, as for a renamed object; and parts of an opaque value, which old code cannot decode.

**No fix is possible** for a write of the value that old code already sees. It passes the same bytes as a write of what it has read, which must change nothing.
Recording the reads would not help: a `put` may follow a `get` in another process, or set the field again after it. A `down` that throws on the new constant refuses its write until the contract.

**Cost.** A write with a refined number runs `up` once for each number beside it, and the merge twice; an enum costs that for each constant, and a renamed object once. The residual grows by
about 30 bytes, and an old build's put of it needs a read. A record that would exceed 1 MiB is stored without its sources, because a refused write is worse than kept bytes.

**Test.** `ErasureTest.removesRefinement*`.
