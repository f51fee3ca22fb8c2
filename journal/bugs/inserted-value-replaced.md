# Conversion replaces what an `INSERT` gave to another version's column

Found by a review of the documents (a model); X37. Cases: none.

**How it shows.** An old build inserts NULL into an added column, and the row gets `up`. A new build calls a function that inserts the old columns into the table that its argument names,
and the added column keeps its default.

**Cause.** A trigger sees the row, but not which values the statement supplied. A function's statement has the version of its caller.

**Fix.** The plan refuses a function that takes a name and inserts into a computed table, if its literal column list fits the changing table. It must set `phasegate.versions`, or have the exempting comment.

**Failed attempt.** The trigger parsed the statement's column list, and kept the value of each column in it. That kept the NULL, but failed `ColumnConversionTest.convertsInsertThatNamesEveryColumn`:
code that reads the columns from the catalog sends the same statement for a column of which it knows nothing, and needs the conversion. No rule serves both, and a refusal would fail every insert of such code.
Only the first writer names a column outside its declared version, so the conversion stays.

**Second attempt.** A function without a literal column list shows neither its target nor its version. It was accepted, because one such function refuses every change in its database. But that refusal costs one comment, and the
acceptance a wrong value, so it is now refused too. A constant first argument of `format` is not a caller's name. The functions of an extension are exempt: a user cannot add a comment to those of a partition manager.

**Cost.** A function whose list fits by chance needs the comment.

**Tests.** `ColumnTriggerTest.refusesFunctionWhoseCallerNamesTable`. The NULL is a stated limit: `ColumnLimitsTest.convertsNullThatInsertGivesToColumnOfOtherVersion`.
