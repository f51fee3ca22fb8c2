# Row security hid rows from a job, and from a delete's check

- **Found by** an independent tester (a model). Cases: `job-skips-rows-hidden-by-row-security`, `delete-hidden-by-row-security`.
- **Symptom.** After a policy was forced on an enforced table, a named job finished with half of its rows. A joined `delete` under a restricted role was acknowledged, and the row stayed.
- **Cause.** `baseline` refuses row security only as it applies then, and to its own role. The scans ran under the policy, and a delete proved its effect with `NOT EXISTS` under the same policy.
- **Fix.** Every scan sets `row_security = off`, so the server fails it. A delete that removes no row is refused if a policy applies, since it cannot tell a hidden row from an absent one.
- **Failed attempt.** The setting in `scanRecords` alone passed its test but not the case: a job uses `listRows`.
- **The case** waited for "finished", which also matches "unfinished". With that corrected, it still fails on 0.4.0.
- **Rejected.** That setting in every call: it would fail the application's triggers that read other tables with policies.
- **Open, by reading.** A `get` under such a role misses a hidden row, and a cached row is returned to it. `enforce` accepted a SQL table with a forced policy once.
- **Test.** `RowSecurityTest`.
