# Table layout and conversion cost

## Problem

A conversion may cost 25 us of CPU a row over all roles, with three replicas. A rollback must find
300,000 scattered rows without scanning the table, and whatever finds them must not slow the conversion.

Roofline for 250-byte records: about 3 us in the converter, 1 us to read, 1 us to compress once, and
about 1.5 us a replica to receive, log and store the compressed bytes. That is about 10 us. The disk
writes 1.2 GB/s. With compressed rows of 150 bytes written twice (log and data) by three replicas, it
limits one machine to 1.3 million rows/s. Each further rewrite costs another 450 bytes a row.

## How the figures were taken

With `ConversionBenchmark`, on a shared 32-core machine whose load average was 15 to 260. **Each figure is
one run**, not three alternating ones, and wall times say little. CPU figures include JIT compilation,
which weighs most in the short runs, and the compactions that follow the conversion.
Differences under 10% are noise.

## The version is the key prefix

A secondary index of new-version rows would add a write for every converted row. With the version as a
key prefix, the layout is the index, and a count per prefix is exact. The cost is one lookup per
version group. The secondary index was not built.

## Alternatives, one row per RocksDB entry

2 million rows, 4 shards, 256 KiB batches. Commit `45fe37f` has the code. Each row changes one thing.

| Variant | Node CPU, us a row | Size before and after, MiB |
|---|---|---|
| Serialized WriteBatch, unchanged-range check, LZ4 log | 36.5 | 218, 288 |
| Log not compressed | 35.0 | 218, 288 |
| Log compressed with zstd level 1 | 35.9 | 218, 288 |
| One native call per mutation | 41.8 | 218, 288 |
| A lookup and a point deletion per record | 78.7 | 218, 349 |
| 3 MB batches | 26.7 | 218, 343 |
| 3 MB batches, SST ingestion | 14.8 | 287, 576 |

Log compression gains no CPU. It stays because it shrinks the log, and the disk is the roofline.

Ingestion was cheapest, but part of its cost was only deferred: no old row was reclaimed. It was rejected
because it is not atomic with the deletion and the counts, and because it writes and syncs a file of
megabytes on the shard's loop, where foreground writes wait. Its effect on latency was not measured.

## Wrong guess: sequential writes are not rewritten

Compaction was expected to move the new version's files down unchanged. The profile showed 41% of node CPU in
flushes and compactions. Every flush also holds the progress key, tombstones and foreground writes, so it
overlaps the whole shard. A replay of one shard's conversion (2.5 million rows, 140 bytes each compressed)
against RocksDB alone gave:

| Compaction settings | Background CPU, us a row | Bytes written a row |
|---|---|---|
| Default | 6.9 | 726 |
| Base level 32 MiB, files 8 MiB | 10.7 | 1,063 |
| zstd level 1 in place of LZ4 (36% smaller) | 9.2 | 448 |
| 16 level-0 files, base level 512 MiB | 2.9; 7.0 at 7 million rows | 300; 723 |
| Universal, 16 runs | 3.2; 6.5 at 7 million rows | 300; 661 |

Tuning mostly postpones the rewrite.

## Decision: pages in blob files

Bulk writes pack rows into 8 KiB pages. RocksDB keeps them in blob files and compacts only their keys.
This writes the data once, as ingestion does, but atomically and with small batches.

| Variant, 256 KiB batches | Node CPU, us a row; 2 million rows | Longer run, 12 shards |
|---|---|---|
| One row per entry | 36.5 | 35.4 (6 million rows, `066250f`) |
| Pages built by each replica (`317c175`) | 29.4 | 21.2 (12 million rows) |
| Pages built and compressed once by the leader (`a73e5a7`) | 24.3 | not run |

The worker adds 5 to 8 us in these runs.

What it costs: the first update of a row in a page unpacks about 32 rows. 300,000 scattered updates to 3
million rows cost 720 us each over three replicas, and grew a node from 450 to 951 MiB until the blob
files could go. Converting that mostly unpacked table cost 21.9 us a row (512 KiB batches, serial
collector), 30% of it in compactions of the old rows. Rewriting a page in place of unpacking it was not tried.

Point lookups were 28% of the CPU of those updates. A memtable Bloom filter and pinned level-0 filters
lowered the share to 15% in a second profile; that run was cut short, so it has no total.

## Other figures

- Rollback of 300,000 scattered rows: 18 CPU seconds over all roles. It took 7.0 s with three ranges at
  `nice 19` and a load average of 200.
- Nodes with a 256 MiB heap and `ActiveProcessorCount=1` (not pinned) held 3 million rows with at most
  1.05 GiB resident.
- The header, epoch and version checks take 37 to 63 ns per commit and replica in a loop, and run once per
  version in a conversion batch. That is under 0.1% of the 240 us a replica above. It is not an
  end-to-end comparison with the checks removed.

## Layout version 2

[Updates no longer unpack pages](table-isolation.md), and pages use Zstandard. The 1.2 GB/s above holds only for
overwrites: new blocks took 220 to 600 MB/s, so the disk roofline was lower than assumed.

The conversion of 4 million marketplace rows on three nodes, with 6 saturated cores for all processes, one run each:

| Variant | Conversion, s | CPU, s | Load, s | A node's data after the load, MiB |
|---|---|---|---|---|
| a6a52c4 | 17.1 | 87.6 | 18.4 | 597 |
| Batches that end with a page, and are parsed off the I/O thread | 16.4 | 89.1 | 17.1 | 597 |
| Also Zstandard level 1 in place of LZ4, and loads packed by the leader | 16.4 | 88.2 | 15.8 | 390 |

Zstandard saves 35% of the bytes in the log, on the network and in blob files, for no net CPU time: the leader's
compression costs what three replicas save in copies and checksums. It adds about 40% to the lookup of a cold row, even
with a binary search that parses only 5 of a page's records. Packing a load once gained less than expected.

A fifth of a node's time in these short runs is JIT compilation. The rest is flat: scans and packing 30%, applying 21%,
sockets and parsing 15%, the log 6%, flushes 6% and compactions 3%.

SST ingestion was not built again. Pages already write the data once, and what ingestion could save, the memtable write
and the flush, is 8% of a node's time. A batch of 70 KB would also make a file and an fsync of its own.

A rollback of about 76,000 scattered rows of 5 million took 4.9 s on the same six cores, with 38% of a node's time in JIT
compilation and 10% in conversions. Before version 2, the uniform writes that precede it unpacked about a quarter of the table,
and nearly every batch would have overlapped a write and taken the per-record path; that run was not profiled.
