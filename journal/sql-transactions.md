# Joining an application's SQL transactions

A trial on a Spring service showed that every write had to become a key-value call outside `@Transactional`. The application must keep
its SQL, while P1 to P5 still hold.

## Where the fence is checked

| Option | Result |
|---|---|
| Set the epoch when the transaction starts | Not built. A step waits only 100 ms for adoption and 1.5 s for the epoch's lock, and would then terminate a healthy transaction. |
| `SAVEPOINT; check_commit; COMMIT` in one round trip | Chosen. A refusal returns to the savepoint, so the transaction survives any step. |

A transaction can therefore span a whole change, and no count sees its rows. Messages are encoded at the commit. A row that the library
wrote is written again if its format has changed, and a plain INSERT into a key-value table is refused if the write version has.

In autocommit mode, an explicit transaction around each statement would add a round trip to every query. The epoch is in the statement's comment
instead, and the deferred trigger checks it. A refused statement had no effect, and runs again in an explicit transaction.

The first 100 changed rows return as notices. The rest are read with a cursor by label, not by ID: the coordinator gives parts of a large
transaction new IDs before it has invalidated them.

## Caching a row without a revision

A reader picks the highest revision among a majority of cache replicas, one of which may have missed an invalidation. A SQL table has no revision column.

| Revision of a fill | Result (reasoned) |
|---|---|
| A constant, the first guess | The stale and the fresh entry tie. |
| The WAL position | They tie if the stale load runs between the commit record and its visibility. |
| A sequence | Not available in a read-only transaction. |
| The number of ended transactions in a snapshot | Chosen. It rises when a commit becomes visible, and costs one query for each miss. |

## What the first version got wrong

- `claimStep` under REPEATABLE READ: an old snapshot can lack both a removed marker and the settled range that replaced it. Found by reading; now refused.
- The driver's `autosave` sends its own savepoint before the `ROLLBACK TO`, which then fails. It is now off during the library's statements.
- With `preferQueryMode=simple`, the `COMMIT` runs after the refusal and rolls back. That mode is refused.
- Spring binds a connection under the outermost DataSource, so behind a lazy proxy an enqueue did not join. The starter now searches all bound connections.

## Cost

docs/benchmarks.md has the latency, from an overloaded machine. At 0.5 ms, the fence and triggers add 0.5 to 0.8 ms. A cached table adds at least
1.1 ms more, for the pending row and for an invalidation through the cache client instead of a `DEL` on a blocking socket; that part has not been profiled.
The target of 15% is missed.

Server CPU for each transaction, by pgbench on the same machine. The fenced variants include two round trips that the wrapper does not make.

| Variant | Baseline | Cached table | Without a cache |
|---|---|---|---|
| First version, one run | 453 µs | 1,060 | 946 |
| `is_replication_worker` in PL/pgSQL, one run | 471 | 992 | 853 |
| And assignments instead of `PERFORM`, two runs | 453, 446 | 975, 1,042 | 835, 957 |

Both changes are within the noise. The check also reads the heartbeat and the server's settings in every commit, which is what refuses a restored or
former primary.

With prepared statements and the library's pipelined commit, a backend on a busy machine used 222 and 249 µs for the baseline, 375 and 456 µs without a cache, and 455 and 597 µs for a cached table. Its profile is flat.
The wrapper's medians on that machine were 60 to 73% above the baseline for a cached table at 0.5 ms, and 24 to 29% without a cache. At 1.5 ms the cached table's extra time hardly grew, so it contains no further round trip.
The server is thus about a seventh of the 2.2 ms. The rest was not divided; the invalidation passes between threads and runs a Lua script, where the baseline sends a `DEL`.

## Partitioned tables are not cached

No row trigger fires when a partition is dropped or detached, so its rows would stay cached. That was first listed as a limit, which is no fix.
A fill from a partitioned table is now uncacheable, so each read loads from the database.
