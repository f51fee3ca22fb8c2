# A Redis primary that crashes just after a coordinator outage

## Problem

A crash may delay a row write by 3 s. With a restart of all coordinators just before the crash, `redis-failover` measured 3.65 and 4.72 s.
The outage had then been moved behind the crashes, which hid the miss. The full-size scenario now has one outage before a crash, and one after the last.

## Causes

`PrimaryCrashTest` silences the primary up to 0.5 s after every coordinator is ready. Its writer has no session, as in a large fleet that is still reconnecting,
and another session delays both fences by their 100 ms. The times are simulated, and the worst of eight cases.

| Cause | Change | Longest row write without only this change |
|---|---|---|
| A node was ready once Raft had a leader. That leader still waits for a fence, on a new connection to the database, before it monitors anything | With primaries, the leader is unready until its term has begun | 4.85 s, if the table answers after 2 s |
| A leader's first check had a timeout of 2 s, because it opens the connection | Every check has 300 ms | 4.6 s |
| A writer without a session learned of the seal only by its call's timeout of 3 s, and of the vacancy by a renewal every 500 ms | A pending call keeps renewing, and an invalidation in a seal polls every 50 ms | 3.05 s |

With none of them the write took 6.6 s, and with all 2.85 to 2.95 s.

The first change shortens nothing: it makes readiness show the true end of the outage. A crash during the outage still waits for a leader, since only its log can seal a grant.

The second can seal a healthy primary whose connection is slow to open. That costs two fleet steps and no entry, unless the first answer takes 2.5 s.
So each coordinator now runs one discovery at its start, which loads the adapter's classes outside the leader's loop. That gain was not measured by itself.

## On real processes

**The limit was still missed on two cores.** One run of the small scenario had an added outage before a kill, and another before a pause. It had no violation or error, and no healthy primary was sealed after a restart.
But its longest row write took 4.3 s. The three coordinators needed 13 to 16 s to start, and the baseline p99 of a row write was 305 ms.

| Fault | From the seal's decision to the vacancy's, of which 2.2 s are the wait for leases |
|---|---|
| Three before any outage | 2.32 to 2.35 s |
| A kill after the outage | 2.79 s |
| A pause after the outage, which was also sealed only after 0.9 s | 3.15 s |

The likely cause is that a new JVM runs its first step interpreted, on cores that the other two starts still use; it was not profiled. So the small variant has no outage before a crash.
The full-size scenario has not run since the change. It has no automatic bound on a row write: read `maxMillis` in its report.

## Rejected

| Option | Why not |
|---|---|
| Every coordinator's leader is unready until its term begins | With other caches no traffic waits for it, and a start before the table's would take 3 s longer |
| Ready only after the first check of the lease store | A table outage would make the coordinator unready |
| Count the wait for leases from the crash | Clients renew until the shards have the seal |

**A wrong guess:** one poll for each retry gave 3.1 s. A retry on a silent server takes 250 ms, so the poll needed its own timer.

## Commands on a busy machine

A command has no session, and reads the grants from a shard. It shared the 2 s timeout of a writer's confirmation, but not its retries, and its call also opens the connection.
So `residuals list` exited with 4. That read now has only the store's own timeout, like the command's other calls. Retries were rejected: each would discard an answer that takes over 2 s.
`PrimaryCacheTest.waitsForFirstStateFromSlowTable` covers it.
