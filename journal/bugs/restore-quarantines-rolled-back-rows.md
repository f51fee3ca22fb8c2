# A restore left healthy rows quarantined

Found by an independent tester (a model), area operator. Case: `restore-quarantines-rolled-back-rows`.

**Symptom.** A restored table had rows of a rolled-back version. A build without that codec quarantined them, and the capable worker then skipped them.

**Cause.** A scan declared every registered version readable, which is meant for messages of a skipped version.

**Fix.** A conversion's scan omits the registered versions above the newest live one, so it fails and the range is leased again. A lease goes first to a worker that has every counted version.

**Cost.** One pass over a job's shards for each lease.

**Test.** `RecoveryTest.workerWithoutCodecQuarantinesNoRestoredRowOfRolledBackVersion`.
