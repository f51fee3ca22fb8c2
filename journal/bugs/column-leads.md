# Three checks of a column change missed a form

Noted from the code by independent testers (models), area columns. Cases: none.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A trigger's `INSERT INTO archive TABLE moved` did not refuse the change, so it failed or shifted values afterwards | `RowTypeUsers` searched only for an asterisk | It reads `TABLE name` as `SELECT * FROM name` | `ColumnTriggerTest.refusesTriggerThatAddedColumnWouldBreak` |
| A column whose domain has a `NOT NULL` base domain could be dropped, and the new build's inserts failed | Only the column's own type was checked | The check follows the base types | `ColumnTriggerTest.refusesDroppedColumnWhoseBaseDomainRefusesNull` |
| A temporary copy lost `NOT NULL` of a column whose name a contracted version had dropped | The name counted as hidden because of the earlier change | `HiddenColumnNames` applies the changes in order | `BuildStatementsTest.keepsConstraintOfCopiedColumnWhoseNameWasDroppedBefore` |

**Cost.** None.
