# An edit that reversed two ordered fields was lost

Found by an independent tester (a model), area client. Case: `swapped-fields-lose-edited-value`. 0.2.0 has it too.

**Symptom.** `down` orders two fields. New code writes (100, 20), and old code changes (20, 100) to (20, 5). New code reads (20, 20), also after the contract.

**Cause,** from the code: `ResidualMerge` takes each change towards the stored value for harmless.

**Fix.** An edited field is not replaced if the round trip of the result [lacks the edit](../merge-laws.md#law-2-undone-edits).

**Test.** `ReorderingConverterTest.keepsEditThatReversesTheOrderOfTwoSwappedFields`.
