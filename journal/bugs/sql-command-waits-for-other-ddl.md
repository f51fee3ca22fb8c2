# `phasegate sql` committed and then timed out

- **Found by** an independent tester (a model), from the code. It has no case.
- **Symptom.** During a coordinator outage, a plain `UPDATE` exited with `TIMEOUT` if another client had run `VACUUM FULL` on any
  cached table.
- **Cause.** The command waited for the coordinator to drop the entries of every altered table.
- **Fix.** It reads the tables' stamps first, and waits only for a table whose stamp has changed since.
- **Cost.** Two more queries for each command.
- **Test.** `SqlWritersTest.commandWaitsOnlyForTablesThatItHasAltered`.
