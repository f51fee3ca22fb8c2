# The fence on Redis and Valkey

## Evaluating the rules once

Porting the fence rules to Lua would have made a second copy of them. Instead the client evaluates
`FenceRules` against its copy of the fence and sends that copy's epoch. The function compares two
numbers, and returns the current fence if they differ. The cost is one extra round trip per client
and server after each step.

## Restoring the fence after a restart

The coordinator first re-sent its fence to every cache replica each second. Review found that unsafe:
a deposed leader that resumes from a pause would give a restarted server an old fence, and stale
writes would be accepted until the next second. Now `raiseFence` never creates a fence. `restoreFence`
sees on one connection that the fence is missing, commits a command to the coordinator's log, and
stores the fence on that same connection.

## A fence that was read before another was lost

One connection proves only that the process is the same. A leader read its fence and was paused, its successor installed a later one, `FLUSHALL` or an eviction removed that,
and the first leader installed its own. The server then accepted a stale write. On a primary no loss was needed: a paused leader replaced the control hash of a later grant.
`RedisCacheTest.doesNotRestoreFenceThatWasReadBeforeLaterOneWasLost` and `PrimaryCacheTest.doesNotInstallEarlierGrantOverLaterOne` reproduced both.

The call that finds no fence now leaves a random token in the control hash, and the installation must name it. Any installation uses it up, and whatever removes a fence removes it too.

| Option | Result |
|---|---|
| A deadline in the call | It needs the server's clock, and fixed servers assume none |
| Confirm the leadership again before the send | The pause can follow that too |
| The highest epoch in another key | It is flushed as well |
| A new token for each attempt | Attempts start every 250 ms and can take 500 ms, so each could cancel the previous one |
| **One token for all attempts, in the control hash** | Chosen. No added round trip, and no new command in the ACL |

It needs no cluster version: the previous build ignores the field, and a missing token only repeats the attempt. A paused leader of that build keeps the defect.

## Incarnation

The server's run ID alone is not enough as the incarnation. An `allkeys` policy can evict the control
hash within one run; the token counter would restart, and revoked tokens would become valid. Each
creation of the control hash draws a random incarnation, so no eviction policy has to be refused.

## Counts

Counters would drift, because eviction and expiry remove keys without running a function. Counting
uses `SCAN`, whose full iteration returns every key that exists throughout it. After the fence no
old-version entry can appear, so zero is exact.

## A backlog that never drained

The first full `postgres-redis` run, on an overloaded machine, failed after one server was killed
during a rollback: cache calls took 10 to 30 s for three minutes, with 8,198 errors. The likely cause,
from the code and not from a profile: a client could have 100,000 commands pending, one conversion
batch sent thousands, and the server still ran commands that had timed out and been retried. The limit
is now 2,048, and a scan returns about 128 records. In the next run that rollback finished.

That run still failed, with 6,184 errors and 350 misses. Its cache p99 was 18 s before any fault: at a
load average of 150, each Redis server got a fifth of a core. With CPU priority, the same scenario had
no miss and one error, which was a separate bug: a closed queue consumer reported the failure of its
last wait to the error listener.
