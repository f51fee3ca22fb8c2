# Smaller bugs of the operator's tools

Leads of independent testers (models), areas operator's tools and values.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With frequent releases, `promote` never outlasted a long check | Every `apply` cancelled it, to cover a revert that the coordinator cannot see | Only while an old build runs: afterwards a revert is visible | `ChangeRestrictionTest.promotionOfRunningWindowOutlastsOnlyEquivalentBuilds` |
| The quarantined entries of a removed cache shard stayed listed | Only a shard's own count released them | The leader releases those of unknown shards | `RemovedShardTest` |
| A healthy cluster listed a stale writer at epoch 0 | The store maintenance had a random session ID, and learns each epoch by a refusal | It has the ID 0, which is not listed | `StaleWriterTest` |
| `worker` left a Spring Boot jar's libraries after SIGTERM | Only `close` deleted them | They are also deleted at exit | `WorkerCommandTest.terminatedWorkerLeavesNoExtractedLibrary` |
| A worker kept its build name after a change of code | The checksum omitted linked directories and `Class-Path` | It has both, except an entry such as `.`, which can hold logs or the whole file system | `WorkerCommandTest.buildNameChangesWithLinkedDirectoryAndManifestClassPath` |
| No command started if `PHASEGATE_JAVA_OPTIONS` selected another collector | The launcher selected one too | It then disables its own | `LauncherCollectorTest` |
| `residuals list` omitted fields that a purge removes | It skipped written defaults | It counts them in a column of their own | `StoredResidualsTest.listsWrittenDefaultThatAPurgeRemoves` |

Two leads were no bugs, and only their messages changed:

- `start --to 3 --hold X` also holds an applied version 2. If `promote --to 3` released that, it would also lift a hold that another command had put on version 2. It now names the held change
  (`ChangeRestrictionTest.promoteNamesHoldThatStartAddedToEarlierChange`).
- Two stopped services with [1, 2] each refuse the other's [1, 3]. Admitting one would lock the other out. `record-build` of one's next build resolves it without `retire`, and the refusal says so
  (`ConverterAdmissionTest.twoStoppedServicesChangeTheirChainAfterOneRecordsItsNextBuild`).
