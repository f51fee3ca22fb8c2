# A record did not say which values were written and which derived

Found by independent testers (models), areas "releases" and "client": `corrected-converter-changes-write`, `corrected-converter-retry`.

**Symptom.** A hotfix with another default changed an acknowledged value. A rollback with corrected converters kept a wrong derived value.

**Cause.** A residual has only the difference from a round trip. That omits a written value that equals the derived one, and includes a derived
value that other converters would derive differently.

**Fix.**

- A put in the older version lists the hidden fields that it wrote with their constant default, by layout path, with a hash of 4 bytes for each element.
  A build restores them only if its revision or its default differs. An update lists only the fields that the stored record had as written.
- A conversion that merges no residual marks its result with the source version and a checksum of the payload. A rollback of such a record stores no
  residual of the new version. Any write drops the mark, and the checksum covers plain SQL. A mark from a contracted change counts as one of the oldest live version; at first it prevented the next mark.

**Rejected by reasoning.** Restoring every written value with the same converters would freeze redundant fields, such as a search key that `up`
computes from a name that old code then edits, and would copy shared texts into residuals. Taking an unmarked record for a written one would make
the documented correction keep the faulty values of rows that 0.2.0 converted.

**Failed attempt.** Restoring a default at every path gave it to elements that old code had appended (`appended-element-keeps-faulty-default`), and over a value
that `up` had looked up after an edit (`hotfix-restores-stale-lookup`). After an edit, it now replaces only the current converter's own default.

**Later finds.** After the switch, and through a migration, the mark carries the hashes of the written defaults, which a rollback lists again. The mark's checksum did not match
the bytes that `jsonb` or mapped columns return (`derivation-mark-ignored-in-jsonb`), so it also has a digest of the decoded value.
A list with a merge function and no key had no paths for its defaults (`merge-function-loses-written-default`). They are now named by a hash of the element's other values, so an element that old code edits gets the corrected default.
An index gave the default to an element that old code had inserted (`written-default-moves-to-inserted-element`).

An object or map that a put wrote only partly like its default had just the differing parts in the residual, so a corrected default changed the rest (`corrected-converter-changes-nested-default`,
`corrected-converter-adds-entries`). Its default is now listed too, and a build with another default applies those parts to the listed one.
The edited element without a key has no fix: the record has only a hash of its former values, and the merge function needs the values. Storing them would copy each shared element into the residual, beyond the reach of erasure.

**No fix is possible** for a written value that equals a computed one, whose test in `CorrectedConverterTest` is expected to fail. A currency that `up` looks up from the country, and a
search key that it computes from the name, give the same calls and results. After an edit of the source, the first should stay and the second must follow. Only the application knows which it is.

**Cost.** A put before the switch now has a residual also if all its new fields are defaults, about 25 bytes a field. A converted record of a
change with new fields keeps a mark of 15 bytes until its next write, and is decoded once more. So does a put with a default between the switch and the contract,
with 4 more bytes for each. An update then also converts the stored record down.

**Test.** `CorrectedConverterTest`. `ShapeMergeTest.mergesBeanWithoutEquals` asserted the absent residual, and now asserts its exact content.
