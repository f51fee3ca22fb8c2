# SQL failed for some seconds after a crash during a column change

- **Found by** an independent tester (a model). It has no case.
- **Symptom.** Statements failed with `55000`, "the columns are not ready", although the manual promises a wait of 30 s.
- **Cause.** Each generation makes the coordinator verify the changing tables, and the wrapper refused at once until it had.
- **Fix.** The wrapper waits up to 30 s for the verification, and holds no epoch meanwhile.
- **Cost.** After a restore that does lack columns, each refusal takes 30 s.
- **Test.** `SqlCrashTest`.
