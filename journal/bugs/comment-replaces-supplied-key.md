# A comment made the trigger replace a supplied key

Found by an independent tester (a model), and a known issue of 0.4.0.

**Symptom.** During a key change, with the same volatile default on both columns, the old build's `INSERT INTO items (/* a) from b */ id) VALUES (7)` stored a generated key.

**Cause.** The trigger preferred the successor's value, so that `currval` would be right, if a regular expression found that the statement had supplied neither. That expression ended the column list at the comment's parenthesis.

**Fix.** That branch is deleted: the writer's own column always wins. A better expression would leave the key depending on a second parser.

**Cost.** After such a migration, an old build's `INSERT` without a key stores the right row, but `currval` and `lastval` fail with `55000`, as they already did for an explicit key. The trigger function of a running change is replaced once.

**Test.** `SequenceValueTest.storesExplicitKeyAndReturnsNoUnusedValue`, which also got the form whose `currval` is now refused.
