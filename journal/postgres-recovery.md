# Telling a restored database from a restarted one

## Problem

After a restore, revisions and outbox sequences repeated, and the cache kept rows that the table had lost. A cutover by logical
replication reset every sequence, among them the fence. An old primary answered reads, which filled the cache. The coordinator's
generations repair all of this, but only if the adapter says when to start one.

## Options

All were judged by reasoning; only the last was built.

| Signal | Outcome |
|---|---|
| A fence below the completed epoch | Misses every restore within one epoch, which is the usual one |
| The system identifier and table OIDs | Finds logical copies, but a physical backup has the same ones |
| The timeline | A restored file system snapshot keeps it, and looks like a crash |
| The WAL position at start | Other applications advance it before the first contact |
| The revision sequence | Crash recovery skips up to 32 values, which hides a small loss |
| Every restart is a restore | Exact, but each restart would empty the cache in front of a cold database |
| A heartbeat row that the leader remembers (chosen) | Exact to one second, with the identifier and the timeline as further signals |

The leader keeps its last heartbeat in memory, not in the log, which would grow by two entries a second. A leader without one
treats a restart as a restore. That costs a cold cache when the server and the leader change together, and no wrong answer.

**Every promotion starts a generation.** No check on the old primary can tell that it was replaced, and a lease would put the
coordinator on the data path. A generation needs neither: the new primary accepts no write until every process has adopted it, and a
process refuses a fence of an older generation. After a synchronous failover the cache is kept.

**The generation names the recovery that began it.** A new leader remembers no heartbeat, and the old primary has every completed
fence, so it could complete the generation there. The fence now carries the new primary's recovery ID, and a server that serves under another ID refuses it.
A flag without the ID would also refuse the new primary, if a deposed leader's late request had resumed it.

**A suspended database answers `STALE_EPOCH`.** With `UNAVAILABLE`, the adapter's retries would hold the old epoch for 15 s, and the
generation waits for every process to release it.

**The row check shares the transaction of `DROP COLUMN`, but precedes the lock.** A scan under the exclusive lock would stop the
table for its duration. The second path that drops columns, an expand that reuses an obsolete name, had no check at all.

**A lower fence also suspends.** I first relied on the heartbeat alone for a started server. A test then completed a whole change between
a backup and the next heartbeat, and the restore passed for a restart.

**A queue that is restored without its table.** Older messages get the generation's delivery count, as in the built-in queue. That was
not enough: a message without a delivery in the backup got a new sequence, so the inbox did not know it and its steps ran again. If the
inbox is outside the queue's database, the enqueue now assigns the sequence, under the partition's row lock. Without both changes, 3 of the 4
cases of `PostgresQueueRestoreTest` fail. These alternatives were reasoned, not built:

| Option | Why not |
|---|---|
| Always assign at the enqueue | It serializes a queue's enqueues also where a restore includes the inbox |
| Use `insertion_index` as the sequence | It needs no lock, but the watermark needs a bound on uncommitted indexes, and 0.1.0's sequences overlap them |
| Make such messages dead letters | A restart during a leader change counts as a restore, and would stop the whole backlog |

A message of 0.1.0 has no sequence, and nothing links it to a lost delivery. At first they became dead letters unasked. The queue now stays suspended until an operator
chooses that or their delivery, which is right if the table was restored to the same time. The poll refuses, not the resumption: each failed resumption begins another generation.

**A crash starts a generation.** A snapshot from after the last heartbeat has the same files as a crash at that time, so its revisions and
outbox sequences repeated, and later follow-ups would vanish as duplicates. Only a clean stop now keeps the generation: a later run serves only after
a heartbeat, so a copy from that stop is exact or is found. The reset time of `pg_stat_bgwriter` tells the two apart. At first the cache was kept,
to spare the database a cold start, but it then returned rows that the snapshot lacked, and a message of 0.1.0 could run its steps again. A crash now counts as a restore.

**A failover keeps the cache only if every standby was synchronous.** `synchronous_standby_names` alone also passed the promotion of an asynchronous
standby beside a synchronous one.

## Cost

Each transaction reads one more row, which was not measured. A server that restarts while no coordinator runs serves nothing until one does. Letting
applications vouch for it was rejected: an idle or new process knows nothing of the lost writes.

## Not covered

- An asynchronous old primary that a new leader reaches before the new generation is committed. The new primary has then accepted no write.
- The throughput of enqueues that assign sequences was not measured.
