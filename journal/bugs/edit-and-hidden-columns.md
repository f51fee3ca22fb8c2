# An edit replaced a hidden column, or a hidden column contradicted the edit

Found by an independent tester (a model), area clients. Cases: `old-edit-overwrites-own-value`, `hidden-input-contradicts-edit`.

**How it showed.** An old build's change of `city` replaced the `shipping_city` that the new build had written. An old build set a price of 25, and the new build read 22, because its discount stayed.

**Cause.** An `UPDATE` converted exactly the columns whose inputs had changed. It asked neither whether their value had been written, nor what the opposite expression gives afterwards.

**Fix.** The trigger follows the rules of the merge of formats. An added column that no `down` reads is replaced only if it equals `up` of the previous row. After a conversion, a written column that
differs from both its opposite expression and its round trip has its hidden inputs converted again: one of them if that suffices, otherwise all.

A column of `dropColumnAcceptingLoss` still follows its inputs. Its loss is declared, and old builds would otherwise read an outdated value wherever a row differs from `down`.

**Cost.** Those expressions are evaluated up to once more for each hidden input. A new build must maintain a column that it has written: an old build's edit no longer repairs it.

**Tests.** `HiddenColumnTest`. Two tests of `ColumnTriggerTest` expected the replacement; they now expect the written value, and the replacement of a derived one.

**Second attempt.** A second tester (a model) found two regressions. A trigger or a view that had been rewritten made an old writer's conversion go down, which skipped the added column; the next edit then took
its outdated value for a written one (`rewritten-trigger-freezes-added-column`, `rewritten-view-freezes-added-column`). It is now derived for an old writer in either direction.
And the opposite expression could fail for the hidden value (`hidden-input-fails-old-update`), which now counts as a contradiction.
