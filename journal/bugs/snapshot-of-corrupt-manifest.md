# A snapshot of a corrupt manifest replaced a shard with an older state

Found by an independent tester (a model), area storage. Case: `snapshot-with-corrupt-manifest-loses-rows`.

**Symptom.** After one flipped bit in the leader's `MANIFEST`, a follower installed an older database as current, and acknowledged rows were misses.

**Cause.** RocksDB takes a record that passes the end of the file for a torn write, and opens the state before it. Every checksum of that state is right.

**Fix.** A snapshot records the sequence number that the running database had before it. The leader and the follower each open the copy, and treat a lower number as corruption. The follower keeps its data.

**Tests.** `KeyValueStorageTest`: `exportsNoOlderStateOfCorruptManifest`, `keepsDataInsteadOfSnapshotWithCorruptManifest`.
