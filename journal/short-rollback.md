# A rollback of few records

## Problem

`rollback-time` had been measured only with the minimum budget raised to 3. With the default budget it took 31 s against a target of 5, and still raised the table write p99 from 7.1 to 10 to 12 ms.

Applications wrote the new-format rows one by one, so they lie between the old version's pages, and each returns under its own key. A batch had about 800 of them, with a lookup for each.
From the profile, that is about 10 ms of the shard's loop. The controller saw the slow writes, and lowered the rate from 21,000 to 4,000 rows/s.

| Share of a table node's samples in 10 s around the start of the rollback (c28dc9c) | |
|---|---|
| Foreground commits, mostly finding a cold row in its page | 26% |
| Applying conversions | 8%, of which the lookups are 6.5 |
| Storing both | 7% |
| JIT compilation | At least 12% |
| Scanning and packing | 2% |

## Options

**Each figure is one run.** The write p99 before the rollback shows how busy the host was.

| Variant | Rollback, s | Table write p99, ms: before | During |
|---|---|---|---|
| The default budget (c28dc9c) | 31 | 7.1 | 10 to 12 |
| A: one cursor in place of the lookups, and batches of 150 rows (5c85f58) | 48 | 10.0 | 11 to 14 |
| B: A, and a budget of at least 2 (cdb1541, 53832a0) | 4.85; 5.08; 5.01 | 8.5; 10.6; 7.5 | 13; 16; 15 |
| B, with batches of 250 rows (26740dc) | 4.3; 8.0; 5.2 | 7.3; 16.9; 14.3 | 15; 38; 27 |

Wrong guess: with short batches, the controller would find a high rate by itself. The host's own variation kept it under 2,000 rows/s for 15 s. An incident that causes a rollback would do the same.
So a rollback that can finish in seconds now ignores latency. The two parts of A were not measured apart.

The larger batches rest on one pair of runs on a quiet host, 4.3 against 5.0 s. The other two had a much busier host, so their median is worse.

Two defects of the first form of B were found by reading. PostgreSQL and Redis scan every record however few remain, so the minimum could have lasted for minutes; it now ends after 10 s.
And the controller could take the rollback's own latency for a new baseline.

## What remains

Storing a scattered row costs each replica a decompression and a memtable insertion on the shard's loop. The first 2 s run at about half the rate, beside the cache's and the queue's rollbacks and on cold code.
The status can name a latency limit as the throttle while the minimum overrides it.
