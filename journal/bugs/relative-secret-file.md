# A relative secret file was read from the working directory

- **Found by** an independent tester (a model), area "operator". Case: `relative-secret-file-uses-working-directory`.
- **Symptom.** A node started from another directory exited with `NoSuchFileException`.
- **Cause.** References were resolved when a store was opened, where the cluster file's directory is unknown.
- **Fix.** Loading the file prefixes each relative path with its directory and `/./`. The layout removes that prefix, so it is
  equal on every host, and to the one that 0.2.0 stored.
- **Tests.** `SecretLayoutTest.readsRelativeFileBesideClusterFile`, `keepsReferenceInLayoutAsWritten`.
