# A failed command stopped its replica, and the compaction of the node's log (partly fixed)

X4, from the documents.

**Cause.** Only a storage failure reopened a replica. A stopped one released no segment, so the log that it shares with the node's other shards grew until the disk was full.

**Fix.** A shard's commands are atomic, so its replica reopens and repeats the command every 10 s. That ends a local failure, such as a lack of memory.
A stopped replica releases segments by copying its unflushed entries, up to half a segment.

**Open.** A command that fails every time, which takes a defect, stops its group until a release corrects it. No replica can skip it: it cannot know that the others fail too, or will after a restart, and one that applied it would differ for good.
Release 0.1.0 did skip, and could diverge. The coordinator does not retry, because a failed command can have changed part of its state on the heap. Discarding a stopped replica's log was rejected: if all stop, it holds the only copy of acknowledged writes.

**Tests.** `CommandFailureTest`; `ReplicationTest.stoppedReplicaKeepsItsEntriesAndLetsTheLogBeCompacted`; `ReplicationTest.groupServesAfterCommandThatAlwaysThrows`, expected to fail.
