# The check of stored records was dropped, cut short or repeated forever

Found by an independent tester (a model), area operator's tools. In the first two cases a change switched although a row did not convert.

| Case | Cause | Fix |
|---|---|---|
| `next-version-drops-failed-check` | A check is named after the whole chain. The next release's check had had no worker, so nothing waited for it | A removed check passes "a worker has run" to the format's other checks. `can-deploy` also counts the failures of each prefix of the chain |
| `check-skips-rewritten-rows` | PostgreSQL is scanned by `ctid`, which `VACUUM FULL` changes, and a check has no count | A position names its table's file, and a scan of another file starts again. A check of an external store keeps one range |
| `refused-writes-block-change` | A refused write counted as a failed read, and so repeated the check that had to end before such writes could succeed | Only a record that fails to decode repeats it |
| `stopped-service-check-blocks-change` | A failure marked the check of every chain, and no worker runs that of a stopped service | One finished check with the target version suffices |

**Rejected.** Copying the quarantine list to the next check would miss a release that also deletes its oldest codec, since that changes the name of every prefix.

**Cost.** Once a worker has checked a format, each pending change of it waits for a check. A check of PostgreSQL reads on one connection.

**Remains,** by the code: an `UPDATE` of an unmapped column can move an unconvertible row behind the scan.

**Tests.** `RecordPassTest.releaseWithNextVersionKeepsChangeWithFailedCheckRevertible`, `refusedWritesDoNotRepeatTheCheck`, `failedReadNeedsNoWorkerWithTheChainOfAStoppedService`; `BackfillTest.unboundedScanReturnsToStartOfRewrittenTable`.
