# Staging after the switch skipped the checks of a conversion

Found by an independent tester (a model) of the area "workflow". Case: `staging-ignores-declared-lossless`.

**How it showed.** A row that contradicted `declareLossless` left the quarantine at the switch, and the contract turned "02134" into 2134.

**Cause.** After the switch, staging only tested that `down` does not throw.

**Fix.** There is one method for staging, and it computes the residual that it omits, as staging before the switch already did.

**Cost.** After the switch, a record that loses a field pays for its residual, as it does before the switch. One whose round trip is equal pays a comparison.

**What failed or was rejected.** Comparing only for a lossless declaration would leave the same gap for list keys, merge functions and the size limit.

**Tests.** `StoredValueTest.stagesNoRecordThatContradictsALosslessDeclaration`.
