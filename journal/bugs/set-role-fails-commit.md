# A commit failed after `SET LOCAL ROLE`

- **Found by** an independent tester (a model), area "clients". Case: `set-local-role-fails-commit`.
- **Symptom.** A transaction that had switched to a restricted role failed with `42501`, even if it only read.
- **Cause.** The commit checked the fence as that role.
- **Fix.** After that error, the check is repeated as the session's user, and the role returns before the deferred triggers run.
- **Rejected.** Granting the schema to `PUBLIC` with triggers that run as their owner: any role could then set the fence's
  settings.
- **Cost.** Two more round trips and an error in the server's log for each such commit. A role that writes an enforced table still
  needs the privileges, because its triggers run as that role.
- **Test.** `SqlWritersTest.commitsAfterSwitchToRoleWithoutAccessToLibrarySchema`.
