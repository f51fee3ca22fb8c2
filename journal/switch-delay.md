# The switch delay on a cluster

## Problem

The target is 1 s. It was 0.99 s on 35 machines, 1.7 to 2.4 s on about 100, and 11 s on 1,000. After the exit of the last old
process, these ran in sequence, with five log commits between them:

1. The expand's confirm round: a push, peer checks through the relays, and a report.
2. Its adoption: a push, the slowest operation in progress in the fleet, and a report.
3. Its fence.
4. The switch's confirm round.
5. The push of the switch.

On 1,000 machines, status showed failed links 2.8 s into a round whose peer timeout was 5 s. So the checks were refused, not late,
probably by a relay's limit of pending calls to a saturated cache node. Each refusal repeated the whole round.

## What the promises require

- **Two rounds of peer checks.** P6 needs evidence for the expand that is newer than the exit, and evidence for the switch that is
  newer than the expand.
- **The expand's fence before the first new write.** One step for both operations would need a single round. But an evicted old
  process could then overwrite a new record until the fence arrived, so P2 would depend on timing. It was not built.
- **No adoption.** It only avoids retries.

So the minimum is two rounds, a fence and a push.

## Changes

The cluster was imitated on one shared machine: 30 store nodes, 6 relays with a `batchInterval` of 20 ms, TLS, and 21 application JVMs
pinned seven to a core. **Each row is one run,** and adds to the one above. Times are in ms.

| | First round | Adoption | Fence | Second round, after the fence | Switch delay |
|---|---|---|---|---|---|
| Before | 248 | 289 | 25 | 158 | 774 |
| The switch is proposed when the expand commits | 261 | 338 | 30 | 19 | 705 |
| The second round ends the adoption | 236 | 163 | 50 | 8 | 535 |
| Each process runs one peer check at start-up | 166 | 184 | 54 | 60 | 526 |

**Overlap.** Sessions confirm the switch while they adopt the expand. Nodes and shards are asked only with the expand's fence. Their
answers then keep the round within its age limit of 250 ms, and no node checks its links before a session has the expand. If the fence
was held up, the sessions' answers have expired, and the round is repeated.

The cost is in `docs/reference/guarantees.md`. A link that fails after its second check, but before the expand completes, used to block the
switch and no longer does. The rules for the age of a confirmation are unchanged.

The command has a new number, because replaying an old log with the new rule could give a proposal another ID.

**Adoption.** A peer check follows the session's earlier requests on the same connections. When it returns, only operations that need
a further request can still be refused, and the client retries those. The wait is at least 100 ms, so a fast cluster retries nothing.

**Retried checks.** A refused call is repeated after 25, 50, 100 ms and so on, and a pending one from 400 ms on. Only tests exercise
this; no check failed in these runs. Continuing after the timeout on the failed link alone was rejected, because the other links'
evidence would age meanwhile.

## On one machine

The first 20 changes of `barrier-latency`, one run each, at a load average of about 18. The first three runs were consecutive.

| | Median, ms | First change | Second longest |
|---|---|---|---|
| Before | 134 | 244 | 155 |
| The changes above, and no push for a completion | 111 | 246 | 145 |
| Heartbeats and reports reach the leader's loop in batches; fewer idle heartbeats | 84 | 234 | 130 |
| Eight I/O threads on the leader instead of four | 77 | 193 | 113 |

All 100 changes on 7e082b3, in one run at a load average of 11, had a median of 69 ms, a p99 of 122 ms and a maximum of 246 ms.
The maximum is the first change, whose code is not yet compiled.

## Foreground requests during a step

In a shortened `marketplace`, the longest cache write took 55 ms during the first round and 73 ms at the switch, against 4 ms before.
The guess for the first: a JVM's first push links the request path of its frame decoder, which store connections share. The leader now
pushes an empty round at registration. A compiler log of one web process then showed no class loaded and no C2 method discarded
during either step. There is no such log from before.

**No gain in latency was shown.** The two later runs had a load average of 35 to 40 instead of 24. Their longest cache reads took
219 ms (with the log) and 106 ms, and the median of `barrier-latency` after each was 107 and 109 ms.

## Wrong guesses

- The overlap alone was expected to save a quarter. It saved 9%, because the adoption was the longest stage.
- The fence, with its fsync on every shard, was expected to be slow. It is the shortest stage.
