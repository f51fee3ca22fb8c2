# The fence on PostgreSQL

## Problem

After `raiseFence` returns, no write of a lower epoch may commit, whatever its isolation level, and a
process that is paused inside a transaction must not block the fence or other clients.

## Options

`FenceBenchmark` in the adapter's tests contains both candidates; commit 739a7a8 added it.

- **Advisory lock.** A transaction takes a shared advisory lock on its epoch, then compares the epoch
  with a sequence. A statement trigger repeats the check, so it costs nothing per row.
- **Constraint.** `CHECK (epoch >= N) NOT VALID` and a trigger for deletes, replaced under a 50 ms lock timeout.

PostgreSQL 15, 8 writers of single rows with skewed keys, three alternating runs of 4 s. The machine has
32 cores and had a load average of 73 to 105, so differences below about 50% are noise.

| | No fence | Advisory lock | Constraint |
|---|---|---|---|
| Writes/s, synchronous commit | 3,494; 3,938; 2,455 | 2,965; 4,609; 1,670 | 2,750; 3,888; 3,084 |
| Writes/s, asynchronous commit | 45,201; 53,221; 46,066 | 28,909; 20,097; 30,635 | 26,902; 35,088; 22,359 |
| Raise while writers run, ms | | 18; 30; 28 | 27; 16; 39 |
| Raise with a paused reader, ms | | 27; 25; 35 | not within 4,000 |
| Longest write meanwhile, ms | | 26; 22; 31 | 69; 70; 83 |

## Choice

The advisory lock. The constraint needs the table's exclusive lock, so any open reader blocks it, and
the only remedy is to terminate readers that may not be Phasegate's. By the medians the chosen fence
costs 15% with synchronous commit, which is within the noise, and 37% when CPU is the limit. I expected
the constraint to be much cheaper. In these runs it was not; it also needs a statement that sets the epoch.

## Related decisions

- **One round trip per transaction.** Conditions are SQL that aborts the transaction, and `COMMIT` is in
  the same pipeline. With interactive transactions, each pause of a client would hold row locks.
- **`FenceRules` run in the client**, against a cached fence. The server refuses the transaction if its
  fence is above the cached one, so the rules are atomic with it and have no copy in SQL.
- **Mappings are stored in the database.** In the cluster file, a coordinator with an outdated copy could
  count another table than applications write, and contract at a false zero.
- **A message gets its position at its first delivery.** A counter at the enqueue would serialize all
  producers, and a sequence commits out of order.

## Checked against the documentation

- Sequence changes are visible to all snapshots at once, but are durable only when the calling transaction
  commits. `raiseFence` therefore calls `setval` in a transaction that also writes a row.
- A conflicting lock request cancels an autovacuum, unless it prevents wraparound. DDL first waits for
  SHARE UPDATE EXCLUSIVE, which blocks no traffic, and only then uses the 50 ms timeout.
- Transaction pooling breaks session state, so the adapter uses none.
- The first version read the fence with `pg_sequence_last_value` and treated NULL as zero. That function is
  undocumented, and related ones return NULL without the privilege, which would have accepted every
  epoch. The fence now selects from the sequence.
