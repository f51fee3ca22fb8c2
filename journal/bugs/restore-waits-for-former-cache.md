# A restore beside a running cache waited for its former addresses

Found by an independent tester (a model), area procedures, as a regression of [an earlier fix](restore-keeps-replaced-addresses.md). Case: `restore-waits-for-former-cache-addresses`. Testers read the other rows from the code.

| Symptom | Cause | Fix | Test in `RecoveryTest` |
|---|---|---|---|
| A coordinator that was restored with a store waited for replaced cache nodes, or moved one back | Every such restore used the file's addresses | The map stays if one of its replacements still runs with a fence, and no restarted node answers at the file's address (`CacheAddressSurvey`) | `restoreBesideRunningCacheKeepsItsReplacements` |
| In a coordinator outage, a restarted cache node waited for a replaced peer, or took the fence of one | It asked the file's addresses | It follows the latest map that a peer reports | `cacheNodeRecoversFromReplacementOfItsPeerDuringCoordinatorOutage` |
| A recovery long after a full restore held contracts instead of pausing the changes | The restore counted for the life of the process | It counts only in its own recovery term | `recoveryLongAfterFullRestorePausesChanges` |
| A restored coordinator trusted the first fence, which could be that of a new or restored store | One answer ended the wait | It waits for one shard of each store | `restoredCoordinatorConfirmsNoShardBeforeItHasTheFenceOfEachStore` |

**Failed attempt.** Ending the restore with the first confirmed start paused the changes when a surviving process caused a second recovery from the same restore.

**Cost.** After a restart of all coordinators, one store that is down delays the first leader by 3 s. A cache node whose peers were both replaced still needs the coordinator or a corrected file.
