# A snapshot copied one disk's corruption over the intact replicas

Found by an independent tester (a model), area storage. Cases: `snapshot-copies-corruption`, `snapshot-corruption-empties-shard`.

**Symptom.** One bit flipped in a leader's table file. After each follower had caught up from a snapshot, all three replicas had the bad block, and the shard was lost.

**Cause.** A checkpoint only links files, and the chunks' checksums were computed from the corrupt bytes.

**Fix.** `DatabaseFiles.verifyChecksums` opens the checkpoint read-only, verifies every table block and reads every live blob. The leader runs it before the
export, and treats a failure as its own corruption. The follower runs it before it replaces its database.

**Cost.** Each snapshot is read once more on both nodes. The group's flushes wait for the leader's check.

**Tests.** `KeyValueStorageTest`: `exportsNoCorruptFileAndReopensEmpty`, `keepsDataInsteadOfCorruptSnapshot`.
