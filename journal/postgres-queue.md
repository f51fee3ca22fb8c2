# Concurrent enqueues and idle consumers on PostgreSQL

Figures are local: PostgreSQL 15 on a shared machine with steal time, `commit_delay=2000`, 32 connections. `EnqueueBenchmark` prints them.

**Problem.** A tester measured 141 to 208 transactional enqueues a second, against over 1,900 for a plain outbox table. Each commit updated the one row of `outbox_counter`, and held its lock through
the flush. The relay then locked the outbox's one producer row in the same way. Each idle consumer also polled 20 times a second.

## Enqueues

The counter existed so that outbox sequences have no gaps: the queue deduplicates by ranges of them, and keeps those ranges forever.

| Option | Result |
|---|---|
| A server sequence instead of the row | Not built. Each failed commit leaves a gap in the producer's ranges for good, and the relays still share one producer row |
| That, with a relay in batches | Not built. It suits a benchmark with one process; 210 senders at 3 messages a second have nothing to batch |
| One producer for each session | Not built. Outbox producers can never be removed ([why](bugs/queue-keeps-producer-records.md)) |
| 128 counter rows, each a producer, taken with `SKIP LOCKED` | Built. No gaps, and no stored format of the queue changes. The rows start 2^40 apart, so the outbox's key stays unique. A message still costs three transactions |
| Insert into `messages` in the sender's transaction | Built, for a queue in the same database. It needs no deduplication, because nothing is sent twice. A message already got its partition's sequence in its first delivery, so the order of commits is irrelevant |

The server chooses the path in each commit (`add_messages`), and the outbox is always safe. The direct path requires:

- **The queue's epoch lock.** Otherwise the queue could count zero old messages before a contract while one commits.
- **A queue heartbeat of this run of the server, and the caller's generation.** A database from which the queue has moved keeps its tables, and a message there would be lost.
- **An existing partition.** Creating it would make other transactions wait for this one, and fail those above READ COMMITTED.

The table `staged_messages` and the termination of a stalled counter holder existed only to shorten the one lock, and are deleted.

A direct message is visible before its sender has invalidated the cache, whereas the relay followed the invalidation. That order was never promised, since the coordinator's relay ignores it, but handlers
that read the changed row would notice. So with a cache binding, a direct message is ready after 50 ms. Linking the message to its pending invalidation was rejected: a cache outage would stop the queue.
A fixed delay was too short for large transactions: an independent tester's handler read the replaced value in 18 of 20 tries after an `UPDATE` of 2,000 cached rows, against 1 of 20 on 0.3.0. The rows are recorded during the commit, after the
messages were inserted, so `record_change` postpones them whenever the count has doubled. Postponing at every hundredth row would be quadratic.

| Step | Server CPU of a transaction, pgbench | Commits/s | Plain table | Cores |
|---|---|---|---|---|
| A plain outbox row; `check_commit` alone | 35 µs; 111 µs | | | |
| Direct path, one `INSERT ... SELECT` from `unnest` | about 330 µs | 5,402 | 9,876 | 6, shared |
| A loop of single inserts | 258 µs | | | |
| The run ID compared with the table's heartbeat, not computed again | 232 µs | 10,242 | 11,693 | 12 |

The plain table's pool is not wrapped, so the 87% include the fence check. With few cores the ratio is that of the CPU cost, and lower. `perf` showed a flat profile: PL/pgSQL prepares each expression again in each transaction.

**Outside a transaction,** the threads of a process share a producer, whose row each commit locks. `EnqueueCombiner` merges the requests that arrive during a commit if their sequences are consecutive, which needs no other SQL.
It [now also merges sequences with gaps](bugs/outbox-relay-stalls-queue.md). Its gain is not measured; the benchmark prints `standaloneEnqueuesPerSecond`.

## Idle consumers

| Option | Result |
|---|---|
| `LISTEN` | It does not pass a pooler in transaction mode, and `NOTIFY` takes a global lock through each commit |
| Poll less often as consumers are added | 1,500 would still send 150 queries a second, each needs a connection, and the database would have to count them |
| A function that sleeps in the server | It holds a pooler's connection and a snapshot, and misses a queue that is awaited later |
| The coordinator's leader polls for all | Built. 32 idle sessions: 653 transactions a second before, 29 after, of which 20 are the leader's query at any number of consumers |

The leader wakes one consumer for each 8 ready messages, newest first: after a deployment the oldest waiters are dead, and work stays on few processes, so the others close their connections.
It answers only after a successful query. A leader that is cut off from the database would otherwise report empty queues to consumers that can reach it. Without an answer, a consumer polls by the second option, with the last count that it was told.

## First deliveries

They take the partition's counter, so they commit in turn. In `postgres-marketplace` on overloaded cores, up to 40 receives waited for it, for a median of 29 ms, and returned 1.6 messages each:
a receive selected its rows before the wait, and the leader saw those rows as ready and woke more consumers. A receive now takes a lock first, and reads the queue's time after it, so a waiting line yields full batches.

That first made things worse after a restart: 147 of the pooler's 150 connections waited for the lock. My guess was the leader's wake-ups, so it now wakes only an expiring waiter while the lock is held.
The next run still had 147. The likely cause is that consumers with a full batch receive again without waiting, and that the lock now spans the transfer of the query through a pooler that lacked CPU time.
So at most 16 receives hold or await a queue's lock, and a further one finds no message and goes back to the leader. Only a test shows that limit; its effect on the scenario is not measured.

| Rejected by reasoning | Why |
|---|---|
| Commit the receive asynchronously, then wait for the flush in a second transaction | While a synchronous standby is down, each process would use an attempt of the same messages, and make them dead letters |
| Assign the sequences in an asynchronous transaction before the receive | Correct, but a second update of each message. It would lift the limit for consumers with `concurrency` 1 |
| A server sequence | A sequence that is assigned but uncommitted would be reported as settled |
