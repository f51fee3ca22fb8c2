# Staging stored pages

## The problem

A staged row cost 16 us of CPU over all processes, against a roofline of 4.9, and 60% of it was on the store nodes. The leader decompressed each page, checked each converted record and
compressed it again. A batch also cost the three replicas about 5 ms whatever its size, and a low budget selected the smallest batches.

**All figures are local,** from a shared 32-core virtual machine at a load of 40 to 70. They count CPU time, which the load inflates, and judge no p99.

## Changes

Microseconds for each 250-byte row. The first four rows are from prototypes on 6 cores, each the mean of two or three alternating passes.

| Change, by itself | Measured | Before | After |
|---|---|---|---|
| Pages pass through the leader, and the worker runs Zstandard | Store nodes | 9.9 | 6.1 |
| Batches of 2 MiB | Store nodes | 6.1 | 3.9 |
| A plain record is verified while it is decoded | Checks | 1.2 | 0.7 |
| The optimizing compiler in `phasegate worker` | Converter | 7.6 | 2.5 |

The worker compresses each page as it fills, so a batch is never uncompressed in its heap. A batch starts at the size in its lease's terms, and grows fourfold while batches end quickly.
A fixed 2 MiB would have let a converter of 6 ms a record exceed the lease's timeout on every batch. All batches of a worker may exceed their terms by 12 MiB for each thread.
Past that they shrink instead of waiting, so a shard that does not answer blocks no other.

## No record may be dropped

The leader had counted each scan's records, and compared the conversion with that. It cannot count pages that it does not open.

| Option | Verdict |
|---|---|
| Trust the worker | The prototype. A mistake in its merge of pages, keys and tombstones would lose rows at the swap |
| The leader decompresses only to count | Not built. It costs 0.5 us a row on the leader |
| A count in each page | Not built. Old pages lack it, and a page under an updated key must still be opened |
| **Account for every record that was frozen** | Chosen |

Until a copy is complete, a frozen record can only leave, and each that does leaves one tombstone. So in any range, a scan's records and tombstones add up to the number that was frozen there.
The replicas subtract both from the frozen count for each range that they accept, and discard a complete copy unless zero remains. This also checks the leader's scan, which the old count did not.
The token lists the tombstones' locators and not their number, because a record that fails to convert divides the range. A copy that 0.3.0 began has no frozen count, so its scans are still counted one by one.

## Where Zstandard runs

The prototype made `zstd-jni` optional, which left a second packed form for workers without it. It is now a dependency of the client. A worker that cannot load it gets parsed records,
as does one with a rate limit or with quarantined records.

| Page size and level | Compress and decompress, us | Bytes a row |
|---|---|---|
| **8 KiB, level 1** | 2.3 | 106 |
| 16 KiB; 32 KiB | 2.1; 1.8 | 100; 96 |
| 8 KiB, a minimum match of 7 | 2.2 | 106 |
| 8 KiB, level 3 | 3.0 | 105 |
| 8 KiB, level -1 | 1.5 | 151 |
| 8 KiB with a trained dictionary | 28% slower to compress | |

Larger pages were not kept, because each read of a cold row decompresses a whole page. Reading from followers was not built: the leader's scan now costs 0.6 us.

## The disk

A thread overwrote and synced 2 KB every millisecond, on ext4 with `discard`, beside six writers of 830 KB batches at 240 MB/s in all. Two runs of interleaved intervals:

| Batches | Its p90, ms | Its p99, ms |
|---|---|---|
| None | 0.30, 0.28 | 0.60, 0.47 |
| One sync for each | 0.69, 0.68 | 1.79, 1.36 |
| A sync every 280 KiB | 0.47 | 1.17 |
| **A sync every 128 KiB** | 0.41, 0.40 | 1.42, 0.86 |
| A sync every 64 KiB | 0.39 | 0.80 |
| `O_DIRECT` in 128 KiB writes, then one sync | 0.67 | 2.53 |

**Why loading the full data takes 17 GB.** A row is 104 bytes compressed, not the 62 that was assumed, so three replicas of 30 million take 9.4 GB. Each table and queue node keeps up to 1 GiB of Raft log,
and the messages take the rest. Staging adds as much as the rows and messages take, until the swap.

## The p99 after the contract

Threads and the disk were sampled each second around the contract of 6 million rows and 1 million messages. From the third second on, every thread took what it took in the baseline.
So reads through the new pages, the block cache and the cache's sweeper were wrong guesses. In the first two seconds:

- **RocksDB deleted the old pages at once, although it has a rate limit.** The limit is off while the deleted files exceed a quarter of the database. The staged pages are in other files, so a swap always does that.
  The disk discarded 1.5 GB/s. Beside such deletions the thread above took **16 to 27 ms for every sync,** against a median of 0.2 ms at the limit of 256 MB/s a node. The ratio is now unbounded.
- The compaction of the old messages took 0.7 us for each message and replica, on one thread of each node. That remains. `DeleteFilesInRange` would avoid the reads, and was not built:
  it can uncover older values, and delete a later group that reuses the prefix.

## A worker that is the limit

The first rule for a batch's size measured its whole time, and a worker with few cores queued 70 batches. Each then looked slow and stayed small, exactly when the nodes' cost for each batch mattered. A lease now scans only while
fewer batches are queued than the worker has threads, and the threshold is 250 ms. This was found by reading, and its gain was not measured alone.

## Where the time remains

Cores while 12 saturated ones converted 880,000 rows a second, on warm JVMs with no traffic. A converter thread alone takes 3.3 to 5.3 us a row, so the saturation inflates these by about half.

| Converters | Worker's collector and I/O | Attachments, Raft and apply | Scans | Nodes' bulk I/O | Nodes' compilers |
|---|---|---|---|---|---|
| 6.5 | 0.5 | 1.15 | 0.6 | 0.6 | 0.1 to 1.0 |

That is about 80,000 rows for each CPU second here, so the target of 150,000 is not shown. Zstandard is 46% of a converter's time, decoding 17%, encoding 14% and the converter's checks about 12%.
Without the pages, a lossy change takes 2.5 us staged and 4.5 to 8 in place, where 11% decodes the result again for its digest. Protobuf takes 3.3 us, a quarter of it in repeated searches for unknown fields. Neither was changed.
