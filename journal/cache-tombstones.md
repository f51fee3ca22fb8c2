# Tombstones, and misses under overload

This continues [cache-write-retries.md](cache-write-retries.md).

## A set that took effect twice beside a delete

A delete left only an order, so no reader could complete it and no refused writer could tell whether it was chosen. It now stores an entry without
a value for 30 s, and the rules for sets apply to it. A tombstone needs no history of its own, because its order is above every write that it replaced.

`CacheDeleteContentionTest` checked only that no read returns a replaced value. It now also checks that nothing takes effect, and no read misses, between
two observations of one value. Of 240 seeds, the earlier code (dfd53735) fails these:

| Failure | Seeds |
|---|---|
| A replaced value | 5 |
| Another write between two reads of a value | 6, of which 5 have no deletes |
| A miss between two reads of a value | 100 |
| A timeout | 1 |

Reading the retry path for other members of the kind found five. They were fixed together, so it is not known which of them caused the six.

| Fault | Fix |
|---|---|
| A delayed copy of a refused send could be chosen, and replaced, before the next send | The next reservation revokes its sequence |
| A write ended at a successor below its own last send, which a reader could still complete | The successor must not be below that send |
| A resend with the same order had a new revision, which breaks ties | It keeps the revision |
| A restarted replica's copies had no history | They have it |
| A writer sent again after two replicas had lost its successor | It retries until its timeout and reports an unknown outcome. A write over an absent entry records the order up to which the history is unknown |

For the last, writing a tombstone and acknowledging was rejected: it destroys an entry that the third replica may still hold.

The timeout had another cause. After 1,024 unanswered batches, a link waited for one probe, whose timeout had grown to 8 s, although the link had healed.
Probing every 50 ms took that class of seeds from 3 failures in 5 to none in 30. Calls there still took up to 16 s until the changes under load, below.

## Two misses on saturated Redis

Their histories were not kept, so these are sufficient causes, each with a test.

1. A server refused the entry of a deleted or expired key if another key of its slot was written between the reservation and the write. So one server lacked
   acknowledged entries with no fault. A reservation now pins the absent key's order in the key's own hash.
2. The reader then needs the third server. It waited for an outstanding reply, but took a full command queue or a timeout for the loss of that server.
   It now retries until the server refuses connections or has been silent for 3 s.
3. Beside a restarted replica, it gave a slow third only 20 ms.

Redis's `evicted_keys` would show that an absent key was never evicted. It was rejected, because `CONFIG RESETSTAT` clears it.
The scenarios excused every miss after the kill of one Redis server. They now need two of a group.

## Load that grows with latency

A full `postgres-redis` run with these fixes, at a load average of 120 on 32 cores, kept P1 to P7 but had 17,500 timeouts. In 2 s, one server got 632 deletes of one
key: every reader repeated the unfinished write. A session now runs one settlement for each key, and a batch is one script call.
With both, the run passed at a load average of 37 to 159, and again on a quiet machine. The two were not measured apart.

Sharing the settlement alone was a wrong guess for writers. It woke all of them at once, and their reservations starved the rewrite: 4 of 720 seeds timed out.
After three refusals, one write of each session, key and version now continues, and it reads before it reserves. The others wait for it.
All of 768 seeds then passed, but the longest write took 19 s, because a rewrite's priority restarted whenever the entry changed. With a priority that rises in every round,
it takes under 3 s, and under 5 s with lost links.

## Two builds on a slow network

On 105 saturated machines, sets of the new build failed after 17 to 47 s, at round trips of 200 to 900 ms. `CacheSlowNetworkTest` delays each message by up to 450 ms.
Simulated seconds for a set, over three seeds each. The rows are cumulative, and none had an error:

| Change | Median, one process of each build | Maximum | Median, four of each | Maximum |
|---|---|---|---|---|
| The code above | 13 to 29 | 45 | 10 to 20 | 36 |
| From the first refusal, new writes wait, and the first of them replaces the others | 8 to 24 | 43 | 9 to 25 | 42 |
| An undecided call waits for the third reply for one more round trip; a writer rewrites the entry that its own reservation blocks; readers join a settlement up to three times | 2.4 to 2.7 | 7.8 | 8 to 16 | 31 |
| A backoff of up to 4 s instead of 0.5 s | 2.4 to 2.9 | 8.6 | 7 to 11 | 27 |

Many processes of each build still preempt each other, so a larger fleet at such round trips can time out.

## A frozen process

Two of 15 runs of `small/redis-groups` had a process that never stopped. The first guess was the new settlement code. A heap histogram of the second showed 4,259 tasks in
`ApplicationPool`, 11 idle threads, and one worker that the `ForkJoinPool` had accepted and not started. No other worker is created until that one starts. Why the pool did not wake a thread was not established.
The monitor now has its own thread, and starts such a worker on another after 20 ms.

## The client's CPU time

`CacheCpuBenchmark`, at a load average of 100 to 150, so the allocation is the more reliable figure.

| Call | CPU time, us | Allocation, KB |
|---|---|---|
| `get`, one version | 13 to 22 | 5.2 |
| `set`, one version | 25 to 35 | 8.2 |
| `set` of a new build in a rollout, restructured fields: before | 57, 46 | 16.2 |
| The same, encoded once if the stored entry has no hidden fields | 43, 41 | 12.8 |
| With an added field: before | 71, 68 | 27.5 |
| The same, encoded once | 42, 49 | 18.8 |

Before and after ran alternately, but only twice each. The state after the switch was not measured. With one version the profile is flat: serializing each batch for three
replicas is 10% of the samples, parsing replies 9%, and counting majorities 6%. None of these was changed.
