# The release of disk space after a contract

## Problem

At full size on a quiet machine, the 12 s after the contract had a p99 of 24 ms for table writes against a baseline of 10.6, and of 6.4 ms for cache reads against 3.9. The queue's nodes used 1.1 more cores throughout, and the table's 0.6.
An [earlier trace](foreground-cpu.md) had cleared the deletion, but it looked only at cache reads, on a tenth of the data.

A swap deletes the old half of all 27 replicas at one instant. In windows of 200 ms (local, 600,000 rows and as many messages):

| Time after the swap | Additional cores | Cache p50, ms; 1.2 afterwards |
|---|---|---|
| 0 to 0.4 s | RocksDB's flush threads 2.0: a range compaction first flushes the memtables | 10 |
| 0.2 to 1.4 s | The queue's compaction threads, 1.3 falling to 0.4: messages have their own keys, and a compaction reads each deleted one | 2 to 12 |

The second row grows with the data, and would last about 10 s at full size. The table's 3 GB on each node also took 12 s to delete at 256 MiB/s. That this explains the durable writes' p99 is inferred from those durations, not measured alone.

## Options

| Option | Decision |
|---|---|
| Drop whole files with `deleteFilesInRanges`, which reads nothing | Rejected. A key prefix is used again after a rollback, and the call ignores sequence numbers. It can also drop a tombstone and keep older keys |
| Compact a range in parts | Rejected. Below about 256 MiB, the first part's level-0 files overlap the whole last level |
| RocksDB's rate limiter | Rejected. It also limits the flushes that writes wait for |
| **One compaction at a time on each node, for a twentieth of the time, after a random delay; deletion at 32 MiB/s** | Chosen. The replicas of a shard no longer compact together |

A node with more than 4 GiB deletes faster, so that the space is free within about two minutes. Below 12 GiB of free space, or a sixth of a small disk, nothing is delayed: the next staging needs that space.

A queued compaction was lost in a restart, and the files of pages then stayed until the next conversion. The delay makes that likely, so a database now compacts its page keys when it opens with a range tombstone among them.

## Result

One run at full size on the quiet machine (59650db2), which also had other changes. After the contract, the p99 was 3.3 ms for cache reads, 4.6 for sets, 10.4 for table writes and 11.6 for consumers.
Before, it had been 6.4, 9.5, 24.3 and 25.3, against a baseline of 3.9, 5.2, 10.6 and 11.6. The compactions and the deletion were not varied separately.
