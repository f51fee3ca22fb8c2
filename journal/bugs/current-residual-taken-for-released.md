# A current residual was merged like one of 0.2.0

Noted by an independent tester (a model) of the fix for [normalized columns](normalized-column-values.md).

**Symptom.** In a record near 1 MiB, old code changed a price from 25 to 25.00, and new code read 25.

**Cause.** The merge ignores notations in a residual without a converter checksum. A record at its limit dropped that checksum, and a residual for a merge function or of written defaults never had one.

**Fix.** Every residual with fields keeps its checksum, and one with written defaults counts as current. Merges without a residual compare exactly.

**Cost.** A record that fitted in 0.2.0 with less than 6 bytes to spare is refused, or quarantined intact. **Test.** `StoredNotationTest.keepsEditOfTheNotationInARecordAtItsSizeLimit`.
