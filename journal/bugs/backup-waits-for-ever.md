# A backup could wait for ever, and two failures vanished

Found by a review (a model), from the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A snapshot that hung answered "not ready" for ever, and the keepalives held every other export | `--timeout` covers only failed calls | The node fails the export once its log has failed, or a step has taken 5 minutes and 1 s for each MiB of its files. The backup then starts again, at most four times | `BackupTest.startsAgainIfSnapshotNeverEnds` |
| An export kept replaced files and up to 8 GiB of log on a full disk | Nothing looked at the disk | The export ends at the next poll after its disk has become full | `BackupTest.releasesExportsOfDiskThatBecomesFull` |
| A batch of attachments never completed after an exception other than an I/O error | Only those were caught | Every exception fails the batch, and is the node's unready reason | `AttachmentTest.followerRepeatsWriteThatFailedWithUnexpectedException` |
| A failed deletion kept an export until a restart | Its future was ignored | It is logged and repeated | None: the simulated disk cannot fail a deletion |

**Rejected by reasoning.** A fixed timeout in the command would fail every backup of a large shard, whose snapshot reads all its files. Refusing an export on a disk that is already full would prevent the backup that an operator then needs most.

**Cost.** One listing of an export's directory every 20 s, until it is complete.

**Failed attempt.** The node first removed a failed export. A keepalive then took the reason, and the command reported an expiry.

**Not changed.** The review also named `LocalReplicas`, which would never reopen a group after a failed removal. `Replica.remove` completes its result after a failed background step too, and no other trigger was found.
