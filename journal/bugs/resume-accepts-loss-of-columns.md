# A plain `resume` accepted the loss of a service's columns

Found by a review of the manual by a model.

**Symptom.** A contract pauses for a service that can use the table without declaring it. `phasegate resume`, which is also a step after every restore and pause, ended that hold, and the columns were dropped.

**Fix.** The command refuses to end that hold without `--accept-data-loss`, and names the service. It reads the status first, so it works with a coordinator of 0.4.0.

**Rejected.** A field in the logged command would close the interval between that read and the command, but could not be used before the finalization. The hold's text is unchanged, because the log matches acceptances by it.

**Cost.** One status call. A hold that begins within that interval is still accepted.

**Test.** `SqlTableChangeTest.holdsContractForEachUndeclaredServiceUntilOperatorResumes`.
