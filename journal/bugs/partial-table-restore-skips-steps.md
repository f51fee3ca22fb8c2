# The restore of some table shards lost steps without a warning

From the known issues, where it was reasoned from the code.

**Symptom.** An intact shard knows a message as settled, so a step that a restored shard has lost does not run again. `replica finish-restore` resumed such a table like any other.

**Fix.** The command refuses while some table shards are restored and others are not, unless it gets `--accept-data-loss`. The loss itself cannot be avoided: running the steps again would repeat those of the intact shards.

**Cost.** The command reads the state of each table shard first.

**Test.** `ReplicaCommandTest.finishesRestoreOfSomeTableShardsOnlyIfTheLossIsAccepted`.

**Open, and not attempted.** A PostgreSQL store still resumes by itself after a restore, although the restore of a separate queue may follow.
