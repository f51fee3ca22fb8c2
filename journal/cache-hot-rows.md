# A cached row that is written often

## Problem

Each write dropped the entry, and every reader missed until a fill arrived. A reader waited 0.3 ms once for another reader's fill, which
is less than a table read takes. A fill also went only to the two replicas that had answered first, so later hits started refills. The
share of misses therefore rose with the table's latency, which a backfill raises.

## Options

`CacheHotRowTest` simulates 20,000 reads and 100 writes a second of one row.

| Variant | Table reads per write: copy of the row | Derived entry |
|---|---|---|
| a6a52c4 | 12.6 | 12.6 |
| The invalidation carries the row, and a fill goes to all three replicas | 0 | 11.0 |
| Also four waits, of 0.3 to 2.4 ms | 0 | at most 2.5 (the test's limit) |

- **Updating in place needs no token.** A stored row is at least as new as every invalidation that the replica has run, so any higher
  revision is too. With no stored row, the replica cannot know that, and only revokes tokens. A reader takes the newest entry if a majority
  holds one, so a write in flight causes no miss. The cost is the row's bytes to three replicas on every write of a bound table.
- The table may append residuals that the writer does not know. It reports that, and the entry is then dropped.
- The longer wait would slow every read of a hot key that has no row, so a handle remembers the last 64 such keys.
- Rejected by reasoning: sharing one table read among the readers of a process does nothing for 2,100 processes, and parking reads on the
  replicas fails when each replica picks another reader to fill.

## On real sockets

`HotRowBenchmark DIRECTORY`, in the tests of `cli`, reads one row 20,000 times a second from eight clients, and checks each revision.
Table reads per write, one run each:

| Variant | Copy: 100 writes/s | 500 | Derived entry: 100 | 500 |
|---|---|---|---|---|
| Any hit that a replica lacks starts a refill | 0 | 0 | 5.98 | 2.37 |
| Not if that replica expects another reader's fill (b621318) | 0 | 0 | 2.36 | 1.59 |

On saturated cores the first variant had 39 for the derived entry at 100 writes a second, probably because a table read outlasted
the readers' 4.5 ms of waiting. That limit remains.
