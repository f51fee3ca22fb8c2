# When a successor of the primary may serve

## Problem

A process that is cut off together with the primary receives the same messages as in a coordinator outage, so it must serve.
The [lease](bugs/partitioned-process-former-primary.md) stops that primary only if a standby that it knew was promoted. After the promotion of a cascaded
standby, or the restore of a backup elsewhere, the process read replaced values indefinitely. That entry called it unfixable. It is, on the side of the former primary; the successor can wait instead.

## Options

| Rule for resuming | Outcome |
|---|---|
| Always wait until each process has the generation or is evicted | A zone that fails with the primary and one application stops the database until an operator acts |
| Never wait | The stale reads above |
| Wait unless the former primary is known to stop (chosen) | An ordinary failover needs no operator. The others are an operator's decision anyway |

The wait is for the *received* epoch. The *adopted* one also needs the older operations to end, which takes 30 s on a dead connection and never happens
with a hung converter. An operation that is still in flight began before the successor's first write.

A crash is not treated as a replacement, because a failover of the block device looks the same, and so does a power failure of everything. A copy on the same timeline
counts as one if it lacks a heartbeat that the leader remembers, or a completed fence.

## How a successor knows that it was a known standby

PostgreSQL gives a standby no identity that both ends keep. Each heartbeat therefore copies the known standbys into its logged row, and the successor looks for itself.

The first rules, which [failed in both directions](bugs/successor-misjudges-former-lease.md) and are replaced there:

| Evidence | Use |
|---|---|
| `application_name` in `primary_conninfo` | Decides if it is set. Failover tools can clear the setting at the promotion |
| The address | Otherwise. Alone it took a cascaded standby on the same host for the direct one, so the connection must also be younger than this server's start |
| `pg_last_wal_receive_lsn()` | NULL for a restored backup of the standby |
| The age of the record | The primary forgets a standby after 10 s. The record must be at most 9 s older than the last possible renewal: this leader's own, or the start of its polls |
| The source's port in `primary_conninfo` | Not used: proxies and services change it |

A doubt means unknown, which costs time only if a process is silent. With one process cut off, a direct standby acknowledged a put 5.4 s after its promotion (5.9 s before; one run each). The age compares the clocks of two servers.

The opposite confusion let a new standby renew the lease in place of a promoted one with the same default name and address. Such a standby now counts only through
the connection that the coordinator saw. A named one may still reconnect. This reverses the choice of [that entry](bugs/standby-stands-in-for-promoted-one.md) for unnamed standbys: a wait is better than a stale read.

## Fencing a former primary

`record_successor` adds a known standby that no probe reaches, and ends the lease. It writes only unlogged tables, so it does not wait for the lost synchronous standby, and every existing
check enforces it. Suspending the heartbeat row instead would wait for the row lock of the hung heartbeat, and would not stop an application's own queries.

## A promotion beside a reachable primary

The coordinator's heartbeat waited for the promoted synchronous standby until its 30 s timeout, and the pool then took the first primary of the URL again. After a failed poll, or one that
has taken 2 s, the coordinator now asks every host.

| Move to a host with a later timeline | Outcome |
|---|---|
| Always | A standby that was promoted as a test copy takes over, and the writes since then are lost |
| If it has the last heartbeat | My first rule. After a long coordinator outage the counts are equal too, although applications have written on |
| If it has, and the primary is read-only or its commits wait (chosen) | The primary has acknowledged nothing for a second, so moving loses only what any failover does |

The commits that wait are terminated, or the applications' threads would stay blocked for 30 s. From the promotion to an acknowledged put and enqueue, one run on a busy machine took 38 s before and 10 s after.

## Not covered

A process that is no member cannot be waited for: a command without the coordinator, a process that starts behind the partition, or an evicted one. A login role without `USAGE` on the schema
cannot read the lease. A new leader takes a backup on the same timeline for a crash if it has every fence. No managed service was run.

## Tests

`FailoverTest`, `PrimaryLeaseTest`, `FormerServerTest`.
