# A corrupt log record, a missing file or a full disk needed an operator

Found by an independent tester (a model), area storage. Cases: `corrupt-log-stops-leader`, `missing-blob-file`, `full-disk-not-reported`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A leader that read a corrupt entry stopped until a restart | Only an `UncheckedIOException` reopened a replica, and the coordinator could not reopen at all | The reopen removes the entry with the applied ones, or resets the log as lost if the entry is not applied | `RestartTest.leaderRecoversFromCorruptEntryThatFollowerNeeds` |
| A replica without a blob file failed and led again forever; one without its manifest ended the node | RocksDB reports both as I/O errors | Each open checks these files, and treats a missing one as corruption | `KeyValueStorageTest.reopensEmptyIfFileIsMissing` |
| A follower with a full disk reported "catching up", and leaked a file for each retry | A failed fetch was logged at debug level | It is the unready reason, and a file whose first write fails is deleted | `AttachmentTest.followerReportsFailedFetchAndKeepsNoFileOfIt` |

Matching the text of RocksDB's error was rejected: a missing transfer directory has the same text, and would discard an intact database.

**Cost.** One existence check for each blob file at each open.
