# A deadline for each client operation

## Problem

One `Table.put` took 125 s under overload. Each store call had a timeout of 15 s, but their sum had none: a put
can wait behind 40 batches of its key, lose 1,000 conflicts and be refused as stale 1,500 times.

## Options

None was timed.

| Option | Assessment |
|---|---|
| Check the time between retries | Does not end a put that waits in its key's queue, or a call that hangs. |
| Pass the deadline to the drivers | Changes every store interface, and has the same gap for the queue. |
| A timer per operation | Adds an insertion and a removal in the timer's heap, whose lock all sessions of a JVM share. |
| One timer per session, over an insertion-ordered set (chosen) | All operations have one timeout, so start order is expiry order. |

The expiry and each send take the same lock, so an operation that was reported as refused is never sent.
The expiry does not release the attempt's epoch, because its request may still be in flight.

## Wrong guess: 30 s

The test of a hung operation (B13) failed with 30 s. Each step waits a session timeout for that operation, so the
upgrade and its rollback outlasted the deadline, and the write was no longer acknowledged afterwards. The limit was
also below the timeouts of one exchange: a read, the history position, the commit and the invalidation have 15 s
each. It is now their sum.
