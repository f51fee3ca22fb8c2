# Staged pages outside the log

## The problem

Staged pages were commands. Each replica wrote them twice, and every later commit waited for their transfer and fsync. An unthrottled
backfill raised the table's write p99 from 37 to 169 ms.

## Options

| Option | Verdict |
|---|---|
| RocksDB ingests a file for each batch | Not built. Ingestion syncs the manifest on the shard's loop, and is not atomic with the applied index |
| One file for each batch | Not built. A 100 GB node would have 600,000 files, and each needs a directory sync |
| Shared files in which the leader chooses the offsets | Not built. A snapshot's copy of a file can lack the ranges that the follower's later entries name, so files would have to be merged |
| **Each replica appends to its own files** | Chosen. Replicas already agree only on logical state. A follower rewrites an entry's locations before it appends it |

[Replication](../docs/internals/replication.md#attachments) describes the protocol. RocksDB keeps one 24-byte reference for each page, so reads, tombstones and the swap are unchanged.

| Rule | Test |
|---|---|
| A replica syncs the data before it appends the entry | `sendsPagesOutsideLogAndBeforeTheirEntry`, `followerThatMissedAttachmentsFetchesThemBeforeItCatchesUp` |
| A file stays while the log or the durable state names it | `deletesFilesOfDiscardedCopyAndRestartsWithoutThem`, `releasesFileOnlyWhenItsLastReferenceIsDurablyDeleted` |
| Orphans are deleted | `deletesFileThatNoEntryNames` |
| Snapshots carry files, and spread no corruption | `snapshotHasItsFilesAndNoLaterAttachment`, `corruptionThatRestartMissesFailsSnapshotAndDiscardsData` |
| A follower whose file is gone everywhere takes a snapshot | `followerTakesSnapshotIfFileIsDeletedEverywhere` |
| No fault at any stage loses a row | `keepsEveryRow`: 7 faults at 6 stages |

## Measurements

All ran on 32 cores that other work kept at a load of 20 to 150. Shared cores inflate CPU time: the commit that had cost 12.3 us a row cost 20 here.
**The effect on p99 is not established**, because the baseline p99 itself ranged from 30 to 1,122 ms.

5 million rows, unthrottled, beside 500 writes a second, in three alternating runs. The second column has attachments and the worker's single pass:

| | Before | After |
|---|---|---|
| Written by the table nodes, GB | 4.7, 4.3, 5.2 | 3.2, 3.3, 3.2 |
| CPU of all processes, s | 203, 193, 174 | 164, 122, 122 |
| CPU of the converter threads, s | 36, 33, 34 | 25, 21, 24 |
| Conversion, s | 67, 86, 36 | 45, 20, 20 |
| Write p99 / baseline p99, ms | 412 / 168, 1,049 / 1,122, 106 / 159 | 334 / 309, 120 / 91, 87 / 30 |

`conversion-rate` with 12 million rows, one run for each step, in us of CPU a row:

| Step | All | Converters | Worker's collector | Scans and compression | Raft and flushes |
|---|---|---|---|---|---|
| Through the log | 20.3 | 7.3 | 1.1 | 3.5 | 2.7 |
| Attachments, with a profiler running | 21.6 | 7.5 | 1.1 | 3.8 | 2.5 |
| Also the single pass, and a call counter for each thread | 16.1 | 4.9 | 0.4 | 3.7 | 2.0 |
| Also batches of 1.5 MiB, not kept | 15.2 | 4.8 | 0.5 | 3.3 | 1.3 |

- **Wrong guess: attachments would save CPU.** An fsync and an RPC for each batch cost what the flush did.
- The worker had built four objects for each record, and visited each list after it had left the cache. It now parses, converts and serializes one record at a time.
- The converters' shared call counter moved a cache line between 16 threads. Its removal was not measured alone.
- Larger batches save 6%, but each fsync beside the log's would be three times as long.

The target of 6.7 us is missed: the gain of about 21% would give 9.7 us on the earlier machine. The remaining profile is flat. The checks need a decode, two encodes and three
converter calls. Zstandard takes about 2 us, and the nodes' JIT compilers 16 s for each run.

Single runs of the variants took 26 us a row for `conversion-lossy`, 19 us for `conversion-protobuf`, and 4.2 ms for `conversion-large-records` (880 rows/s, 15 MB for each CPU second).

## A connection for background calls

A table node has one I/O thread, which also copied every scan, batch and attachment: about 0.35 us a row on each node. The transport now sends background calls on
a second connection, which both ends serve on another thread. In one pair of simultaneous runs with 2 million rows, the foreground I/O threads took 4.9 s in place
of 6.7 on the table nodes, and 1.8 in place of 3.9 in the applications. Both figures include heartbeats.

## What was not deleted

Thread CPU time to apply one batch of 512 KiB on RocksDB, in a new JVM. Three runs of about 200 batches:

| Path | Command, bytes | First batch, ms | Median of the second half, ms |
|---|---|---|---|
| Staged, as an attachment | 1,597 | 19 to 27 | 1.1 to 1.4 |
| Staged, in the command | 188,166 | 16 to 20 | 1.2 to 1.6 |
| In place, with span replacement | 179,458 | 19 to 24 | 1.5 to 1.7 |
| In place, with no scan token | 179,448 | 118 to 139 | 28 to 36 |

Chains, rollbacks, residuals and small disks still convert in place, where scan tokens, span replacement and page mutation save a factor of 20. The warm-up stays because of the first batch.
It now stages 320 batches in place of 64, because work that is done once for each batch stays interpreted for 200 calls. That change was not measured.

## Keeping the copy current

| Option | Verdict |
|---|---|
| Discard the copy and stage everything again | Not built. It costs the whole table, and the switch can find it half done |
| Freeze the later writes as a further generation, with its own copy | Not built. Each round adds a group that every read searches, also after the swap |
| **Freeze single records, each with its conversion** | Chosen. The swap is unchanged, and a hot row is staged at most once in 5 s |

A refresh goes through the log and the loop, so its cost follows the rate of writes and not the size of the table.

## Disk space

Each replica checks its free space before it accepts an attachment. An estimate in `plan` would miss other shards, other changes and a day of writes. The cost is that a shard
may stage part of its records before it falls back.
