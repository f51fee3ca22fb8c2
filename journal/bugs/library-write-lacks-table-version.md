# A `Table` call failed when its trigger wrote a changing table

Found by an independent tester (a model), area clients. Case: `library-put-trigger-missing-version`.

**How it showed.** A trigger of a baselined table inserted into an audit table. Once a column was added to that, every `put` failed with `PG010`.

**Cause.** Only the application's own statements named the build's versions.

**Fix.** The first statement of each transaction of the library names the version of each table that has a change: the build's, or else the oldest live one, for which the plan has checked the triggers.
In a joined transaction only declared versions are named, because the setting also reaches the application's statements.

**Cost.** One more function call in that statement, and none while no table has had a change.

**Test.** `SqlTableChangeTest.convertsRowThatTriggerInsertsForWriteOfLibrary`
