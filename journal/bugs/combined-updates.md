# Combined updates failed together, or were refused on a replaced value

Found by independent testers (models), areas "client" and "core".

`error-fails-combined-updates`: an `Error` from one function escaped the batch, whose updates all became `Unknown`. Each update now catches its own.

`update-refused-on-replaced-value`: an update joined a batch after its read, and its function threw on that older value. No commit followed that
would have checked the revision. Without a commit, such an update now runs again in the next batch, as does one that refused another update's result.

`combined-write-repeats-revision`: each write of a batch but the last reported the commit's revision minus one, which the previous write of the row can have.
A commit now asks the table to skip one revision for each such write.

**Cost.** One more read for those updates, and two more statements in a combined commit on PostgreSQL. **Test.** `TableClientTest`, `TableRowConformance`.
