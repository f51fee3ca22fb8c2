# Three new refusals are wider than they must be

An independent tester (a model) found these in the fixes of the merge and of column changes. All are open, and have a case in `testing/known-issues`.
Neither fix is undone, because each replaced wrong answers, and these are errors with no effect. No repair was tried.

| Case | Cause | Suggested fix |
|---|---|---|
| `field-of-passed-row-refused` | `StatementRewriter.listWholeExposures` narrows every row, and the server cannot select a field of the anonymous record | Keep the row whole if its expression ends in a field that the build has |
| `function-with-join-refuses-change` | `RowTypeUsers` needs the table directly after `FROM`, and takes each alias of such a statement for a whole row | Follow joins, and the alias's source |
| `new-build-cannot-append` | The older version's residual marks rekeyed collections too, and `RekeyedElements.replayEdit` tries an addition only in the list that the converter names | Try each list of that element type, and give new code's write its own advice |
