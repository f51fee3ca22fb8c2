# A column that two versions share has the value of only one

Found by an independent tester (a model), as a lead. Cases: none.

**How it shows.** A mapping gives a field of two versions the same column, and the converter changes its unit. From the switch on, plain SQL reads the new unit in the rows of the new version. The library's reads are correct.

**Cause.** A column holds one value, and it must be that of the row's version, from which the library reads.

**Failed attempt.** `FieldColumns` refused a write whose older form has another value for a shared column. That also refuses each value that only the new version has, such as a new enum constant, and each
normalization, such as a change of case; `ColumnMappingTest.storesValueOfWriteVersionInSharedColumn` failed. It would begin only at the switch, as an outage of the writes.
An earlier refusal has the same evidence: two different values, which do not show whether the application's queries understand the new one. The mapping does not either, because the type is the same.

Two narrower refusals were considered, and not built. A column that two versions give to fields of different names is also every plain rename of a field. A number that differs between the two forms is also a `down` that rounds or clamps.
Both would refuse the same change of an application that reads only through the library, which is correct, and which release 0.2.0 admits.

A mapping with a new column for the new unit keeps both values.

**Fix.** The evidence is ambiguous, so the mapping states the intent. `plan` compares each shared column of a stored row with its converted value, and fails unless the field has `convertedInPlace`. The flag can be added
to a version that is already stored. The comparison is in the server, as `jsonb`, so 1.5 equals 1.50. It skips a row whose revision has changed since the scan, which would otherwise be a false failure.
Writes are still not refused. A change that is started without `plan`, or whose stored rows do not show the difference, is not checked.

**Test.** `ColumnMappingTest.refusesTrialThatChangesSharedColumnUnlessMappingDeclaresIt`.
