# Quarantine IDs repeated after a restore

Found by an independent tester (a model), area operator. Case: `import-after-restore-overwrites-rows`.

**Symptom.** After a restore of the coordinator, `quarantine import` wrote 11 exported payloads over other users' rows.

**Cause.** The ID was a counter in the coordinator's state, and is all that an exported file or a `repair` names.

**Fix.** The ID is a hash of the cluster ID, the list, and the record's address, revision and version. An old export now repairs its own rows.
Raising the counter with the generation was rejected: it leaves the directory of another cluster, and makes a valid export useless.

**Cost.** IDs have 15 digits.

**Test.** `QuarantineRestoreTest`.
