# The advice for a contract hold lifted other restrictions

- **Found by** an independent tester (a model), area coordinator, from the code.
- **Symptom.** For the hold that a full restore adds, `status` advised `contract`, which also ends a delay and a SQL table's revert window, and approves
  earlier changes. The hold was not in `history`, so an operator could not tell it from the one that `start` adds.
- **Failed attempt.** The runbook said `promote --hold before-contract` for every change. That released the operator's own hold as well.
- **Fix.** `history` has an entry, with the command, for each hold that the restore adds, and the runbook refers to those. `status` advises
  `promote --hold before-contract` wherever `contract` would do more.
- **Cost.** None.
- **Tests.** `ChangeRestrictionTest.historyNamesOnlyTheHoldsThatARestoreAdds`, `BarrierTest.actionForContractHoldKeepsTheDelay`.
