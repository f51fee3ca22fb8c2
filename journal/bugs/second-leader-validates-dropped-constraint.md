# A second leader validated a dropped constraint

Found by a developer (a model), in a random failure of `ColumnBackfillTest.finishesWhenSeveralLeadersAdvanceAtOnce` on a busy machine.

**How it showed.** A step of a column change failed with `FAILED_PRECONDITION`, because the constraint `name_not_null_phasegate_v2` did not exist.

**Cause.** A validation runs in its own transaction, before the check that no other process has advanced the change. Another leader had completed the change meanwhile, which drops that helper constraint.

**Fix.** If the constraint is missing, the step makes that check, whose failure is retryable. The check cannot precede the validation in its transaction, because its lock would be held during the table's scan.

**Cost.** One query after that error.

**Test.** `ColumnBackfillTest.retriesValidationOfConstraintThatAnotherLeaderHasDropped`.
