# Staging old records

## The problem

A conversion in place computes a residual for each lossy record, deletes a key range for each batch on the shard's loop, and needs a second pass after the
contract to remove the residuals. A rollback converts every record again. None of it can start before the switch, although a rollout takes an hour.

## Roofline for 30 million rows of 200 bytes on three replicas

| Resource | Cost of a row | At 1 million rows/s |
|---|---|---|
| CPU: decode, convert, check, encode and compress once, with no residual | 4 us in a prototype without TLS or Raft | 4 cores |
| Disk, through the log: about 85 compressed bytes, written twice on each replica | 510 bytes | 510 MB/s |
| Disk, outside the log: written once on each replica | 255 bytes | 255 MB/s |

## Design

Version groups already had what segments need: their own key prefix, exact counts, and a lookup over all groups of a format.
[The table](../docs/internals/table.md#staging) and [the backfill](../docs/reference/backfill.md#staging) describe the result. Three properties carry the safety:

- **Discarding is always safe.** The originals are intact until the swap, so any doubt about a copy is resolved by discarding it.
- **The contract needs a real count of zero.** The proof that all records are staged only permits `MIGRATED` and the seal. If it is outdated, the contract waits.
- **Replicas agree on logical state only.** Staged ranges and counts never depend on whether a record is in a page or under its own key.

| Rule of the segment model | Here | Test |
|---|---|---|
| Files are synced before their entry; snapshots carry them | Pages are in the log and in RocksDB, so there is no separate file | `snapshotCarriesStagedCopyAndTombstones`, `swapsCopyThatSnapshotsRestored`, `survivesPowerLossAroundSwap` |
| Seal before the swap | A step of its own | `readsOriginalsUntilSealAndThenDeletesThem`, `refusesRollbackAndBuildWithoutOldCodecBetweenSealAndSwap` |
| Every removal leaves a tombstone; IDs are not reused | The generation is a command sequence | `pausedWorkerRestoresNoDeletedOrUpdatedRecord`, `ignoresBatchOfDiscardedCopyWithSameConverters`, `ignoresScanFromBeforeRecovery` |
| An entry checks the fence and the converters | Also at each new fence | `refusesWorkerWithOtherConverters`, `switchToOtherConvertersDiscardsCopyAndIgnoresDelayedRequests`, `workerThatResumesAfterContractChangesNothing` |
| Compaction undoes no conversion | There is no compaction of records; a conversion in place leaves a tombstone | `conversionInPlaceOfFrozenRecordsSurvivesSwap` |
| Count at apply | The swap moves the frozen groups' count | `StagingModelTest` |
| A scan captures both parts together | Cursors are opened in one task | `cursorOpenedBeforeSwapReturnsOriginals` |
| Leased and dead messages are converted | Delivery state is outside the groups | `swapKeepsLeasedAndDeadMessagesAndNoAcknowledgedOne` |
| A seal covers one change | Only the oldest live version is staged, to its successor | `laterSwitchResumesMigrationAndItsRollbackKeepsAllFields`, `sealOfOldestVersionPermitsRollbackOfLaterOne` |
| A seal needs an empty quarantine | A failed record leaves a gap in the staged ranges | `unconvertibleRowBlocksSealUntilItIsDeleted` |

## Measurements

`conversion-rate` with the JVM options of `benchmark-jvms.yaml` and a lossless converter, single runs on 32 cores that other work kept at a load of 20 to 90.
Times are not comparable between rows, and CPU time is inflated by shared cores.

| Version | Rows | CPU a row, us |
|---|---|---|
| In place | 30 million | 16.5 |
| Staged, with each record parsed and serialized twice on the leader | 30 million | 16.0 |
| The same | 16 million | 17.3 |
| Staged, with pages passed through unparsed | 16 million | 14.5 |
| The same | 30 million | 12.3 |

**Wrong guess: staging would itself save CPU.** With a lossless converter it saves almost none, because the span replacement was already cheap. The cost was
Protobuf on the leader. By thread, in us a row at 16 million rows, before and after passing pages through:

| Threads | Before | After |
|---|---|---|
| Converters | 4.9 | 4.6 |
| Scans and page compression | 4.2 | 2.7 |
| The table nodes' JIT compilers, a fixed cost of about 35 s | 2.4 | 2.2 |
| Shard loops and log, three replicas | 1.5 | 1.4 |
| I/O threads of the table and the worker | 2.1 | 1.6 |

The target of 6.7 us is missed. Zstandard is probably most of what remains on the scan threads. Compressing in the worker would move that off the store and cut the network
bytes to a third, but adds a native library to every application. The effect on foreground p99 and the gain for lossy converters have not been measured.

## Rejected

- **Swapping on the contract's own fence, with no seal.** If the coordinator fails after some shards are fenced, a build with no old codec can start from
  one of them and read an old record from another.
- **Checking each staged batch against recent changes.** That history is local to a replica and short. The unconditional tombstone costs one small write
  at the first update of a frozen row.
- **Moving a failed record out of the frozen group.** A converter that fails on everything would rewrite the whole shard on its loop, before any quarantine could halt it.
- **Hiding the staged pages inside the new version's existing group.** It needs no generations, but every write to that group would have to know about the hidden pages.
- **Trusting the converter identity alone before the switch.** The first version did. A release in the revert window that corrects one value, which no sample
  has, keeps its identity, and the contract would have made the canary's result final. The copy now names the builds that wrote it, and is discarded when one is
  replaced. That restages after each release of the workers. The coordinator does this outside the log, so a build that leaves within milliseconds of the switch
  counts as one that ran at the switch, as it would for a conversion in place.

## Not built

- Staging in a chain, and of records that carry residuals.

[A later entry](attachments.md) moves the pages out of the log, keeps the copy current and checks the disk space.
