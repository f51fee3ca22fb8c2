# Exceptions that the manual of 0.2.0 made to the promises

A model's review listed 45. This table has those that admit a loss, a wrong answer, a hang or a leak; the others (X6, X7, X16, X17, X25, X26, X28, X31, X41
and X42) are refusals, unknown outcomes, intended behaviour or upgrade steps. It compares the manual, the README and the fixes' own reports; the fixes were not run again for it.
"Known" means that the README lists it.

| | Exception | State |
|---|---|---|
| X1 | A restored group serves before it is checked | Fixed. Volume snapshots of the whole cluster are known |
| X2, X30 | A lost majority of disks, or an asynchronous failover, loses writes, and steps can repeat | No fix: no copy of those writes remains. A former primary that cannot notice its replacement is known |
| X3, X8 | A restart beside a stopped peer waits; a vanished machine stalls changes | Known. Otherwise an old disk could vote, or a change advance under a partition |
| X4 | A state machine error stops a replica and the compaction of its node's log | [Partly fixed](bugs/failed-command-stops-replica.md). **Open:** a command that always fails stops its group |
| X5 | A step is decided up to 1 s into a partition | [Shortened](bugs/detection-window.md); the rest is unavoidable and known |
| X9 | A restarted PostgreSQL server waits for the coordinator | Known |
| X10 to X12 | Errors in large runs and under overload | Known |
| X13 | Two builds starve each other on a hot key | Fixed |
| X14 | A cache-only entry is lost after 3 s of silence | Fixed. [The loss of two replicas](bugs/cache-loses-two-replicas.md) is known. **Open:** with one Redis server down, a key that another lacks is refused until a comparison has copied it |
| X15 | A contract omits a silent cache replica | Fixed |
| X18 | A changed `derive`, or a loader that reads a standby, gives an outdated entry | **Partly fixed** ([standby](bugs/loader-reads-standby.md)). The library cannot see what other code does; the manual tells how to avoid it |
| X19 | An old build's write of the value that it sees is invisible | Known; the bytes equal those of no edit |
| X20 | A field that equals its derived value follows its source; a changed key makes a new element | Both are known; [the second](bugs/element-identity.md) has the bytes of a removal and an insertion |
| X21 | Erased values stay in residuals | Partly fixed; the rest is known |
| X22 | An unknown Protobuf field goes with a message that the converter drops | No bug: the declared fields go too, and a residual keeps them until the contract |
| X23 | Converter identity rests on samples | [Known](bugs/identity-rests-on-samples.md) |
| X24 | A value that the old version cannot represent is refused | [Known](bugs/unrepresentable-write.md) |
| X27 | A lost delivery uses an attempt; a hung handler keeps its message | The last attempt is fixed. [The hung handler](bugs/hung-handler-keeps-message.md) is known |
| X29 | A named job can skip new rows, or run on its own result | Known; [no scan can close the gap](bugs/job-skips-new-row.md) |
| X32, X33 | Plain SQL and `08007` invalidate late | Known |
| X34 | A step ends a slow commit; a paused process keeps its row locks | [Partly fixed](bugs/step-terminates-commit.md); a commit that waits is known. The locks are the application's |
| X35 | A later partition can be truncated, or read with unfilled columns | The second is fixed. [The first](bugs/later-partition-truncated.md) is known |
| X36 | Unfilled columns are read after a restore | Fixed |
| X37 | `DELETE` and `INSERT` lose hidden values; an inserted NULL or default of another version is replaced | The first is fixed within a transaction, and otherwise known. **Open:** [the second](bugs/inserted-value-replaced.md) |
| X38 | A column change fails healthy SQL | Partly fixed; the rest is known |
| X39 | A service that does not declare a table does not hold back its contract | Fixed for SQL that a process has run; see [the entry](bugs/undeclared-service-loses-columns.md) |
| X40 | Messages of 0.1.0 become dead letters | Fixed for a crash; known for a restore |
| X43 | No online backup; a changed cache starts empty; discards are final | Intended |
| X44 | Roles do not isolate applications, or a node from them | The node's certificate is [known](bugs/node-certificate-forwards.md); the rest is intended |
| X45 | `cluster init` on a replaced host makes a lost disk count as new | [Fixed](bugs/repeated-bootstrap.md) |
