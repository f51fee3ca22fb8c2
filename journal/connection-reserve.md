# Where link checks and lease renewals get their connection

## Problem

Both borrowed a connection as any call does. Three cases show the effect: `busy-pool-blocks-steps`, `lease-needs-pool-connection` and `lease-waits-for-lost-primary` ([the bug](bugs/checks-wait-in-application-pool.md)).
A link check must pass on every member within 900 ms, so one busy pool looked like a partition. A renewal is worse: the holders of all connections can be waiting for it.

## Options

All were judged by reasoning; only the last was built.

| Option | Why not |
|---|---|
| A connection of Phasegate's own, from the cluster file's URL | An application with a `DataSource` needs no credentials there, and the URL may bypass its pooler: 2,100 more server connections. The check would also test a link that the application does not use, which weakens P6 |
| A copy of the pool's connection | The driver keeps no password, and no pool has a portable way to detach one |
| Run the renewal inside the caller's transaction | It takes the snapshot and an advisory lock, and a refusal aborts the application's transaction |
| Keep several staggered requests in the pool's queue | It costs no connection, but needs a thread for each, fails with queries of seconds, and leaves the deadlock |
| Always keep one connection | Every application loses one, and a pool of one stops |
| **Keep one only when needed** | Chosen |

## The rules of `ConnectionReserve`

1. A waiting check gets the next connection that the pool hands to any borrower of the session, the wrapper included. That borrower queues once more. So a check waits for one return, not for the queue.
2. A check that waited over 100 ms keeps its connection. This also covers the library's own pool behind a saturated PgBouncer, where a login costs three waits in its queue.
3. It gives the connection back after 5 s with no check, or with no other borrower served. An application may need all its connections at once, and a step can be blocked for hours.
4. With Redis primaries the connection is kept from the start, and a broken one is replaced from the next borrower before the application can take them all.
5. Nothing is kept until the pool has shown two connections that are open at once. A `DataSource` does not tell its size.

## What stays

- With Redis primaries and a pool of one connection, a cache call inside a transaction still waits for itself.
- If the kept connection breaks while borrowers that bypass the wrapper queue for the pool, they can take its replacement.
- `postgres-marketplace` has not been run with this.
