# A node that started on a full disk exited

Found by an independent tester (a model). Case: `full-disk-node-exits-at-start`.

**Cause.** Three steps of a start wrote: the stamp of `CopyDetector`, the directory of transfers, and RocksDB's manifest.

**Fix.** The stamp is written again every 2 s, and the previous one stays valid. The directory is emptied in place. A replica whose database does not open starts in the state of a storage failure, and reopens it every 3 s.
It answers its peers' surveys from its log, so a peer's restart does not stop the group.

| Rejected by reasoning | Why |
|---|---|
| Repeat the whole start | The node would answer no survey and no `/ready` meanwhile |
| Delete a reserve file | Whatever filled the disk takes that space too, and a second restart has none |

**Remains.** A start still fails if it must create something: a new node's first files, the mark of a copied directory, the PID file, or RocksDB's library in a full temporary directory.

**Tests.** `TableFaultTest.nodeWhoseDatabaseCannotOpenAnswersSurveysAndThenRejoins`, `CopyDetectorTest`.
