# A second restore of one backup repeated the term count

A lead from reading the code.

**Symptom.** A process that outlived both restores remembered round and link check IDs from the first. It ignored those of the second as old, so no change advanced.

**Fix.** Each heartbeat already carries the member's latest round and check. If one is above what this leader has issued, the leader refuses the heartbeat, logs that term count, and begins a term above it.

| Rejected by reasoning | Why |
|---|---|
| A random offset of the term count | Members compare the IDs by order, so half of the second restores would still be below the first |
| An offset from the backup's age, as for the epoch | The 23 bits leave one term for about a minute of age |
| Members forget their IDs after a restore | Five classes in three kinds of process hold them |

**Not covered.** The start number of a cache replica has the term count too. If a cache outlives both restores, and no member has seen a round or check between them, a restarted replica can get a lower number than it had. No wrong result is known.

**Test.** `RecoveryTest.processThatOutlivesTwoRestoresOfOneBackupAnswersLaterChecks`.
Its first version passed without the fix: a process that runs during the second restore reports a later epoch, which starts another recovery. The process must be paused.
