# The first full runs of `slow-machines`

Single runs. A *window* is one fault, from 3 s after it begins; its limit is twice the baseline p99.

| Run | Result |
|---|---|
| One machine, 32 cores, heaps of 7, 3 and 4 GiB, 12 s of baseline | 295,645 P2 reports; those printed were misses of old entries in the full cache. Baseline p99 340 ms |
| The same with heaps of 2, 1 and 2 GiB, and 30 s of warm baseline | No violation in 49 million operations. Baseline p99 11 to 25 ms. 12 of 15 windows within the limit |
| 16 machines | The change never began: the applications' link to one cache node failed every check for 180 s |
| 16 machines, after that node exchanged machines with a queue node | No violation in 52 million operations. Baseline p99 16 to 105 ms. 4 of 15 windows within the limit |

On one machine, each slow table or queue node was detected after about 1.3 s. In the two cases examined, its groups had new leaders 0.2 and 0.4 s later.

## Findings

- **The checker had no notion of a full cache.** `expectEvictionAfter` now excuses only misses of entries older than a stated retention, and the scenario caps their number.
- **A cold baseline made the limit meaningless.** New web JVMs have a p99 of 200 ms to 1.8 s for 20 to 40 s. Their one cache I/O thread is 80% busy even when warm.
- **Heap growth shows in the p99.** Table writes took 200 ms exactly while ZGC first touched 5.7 GiB of heap, with 100 MiB live. The first guess was a compaction.
- **A cache replica that answered more slowly than it was asked had an unbounded backlog.** That is the probable cause of the blocked change: its machine was at 84% CPU. `ReplicaLink`
  now measures the lag in batches, where it had counted only silence. The run was not repeated on that machine.
- **A node with a minor delay protected a very slow one.** In a group of three only one node could be slow. A 7 ms sync had marked one queue node, so 100 ms of delay on
  another moved nothing, and enqueues took 455 ms. A round trip of 50 ms now overrides that rule. Overriding it for any delay of 50 ms made leaders circle in
  `slownessThatFollowsLeadershipMovesItEverMoreRarely`, so a starved table node beside a marked peer still leads (write p99 395 ms).
- **A coordinator election shows in the p99** (85 to 134 ms for 2 s), probably because 2,100 sessions in six JVMs repeat their TLS handshakes.
- Unexplained: table writes took 600 ms for 2 s, 6 s into one delay fault on one machine, with no election. On 16 machines, a few cache calls took 2 to 4 s.

## `overload`

With default converters a put reads its row first. Those reads filled the leader's loop, and their commits were then refused: 4,700 writes a second completed, against about 30,000 in 0.1.0
with a lossless converter. The contract missed its 10 s. The shard now refuses that read once half of its command limit is pending. About 17,000 writes a second then completed,
and the table's conversion took 33 s instead of 77. The scenario still fails: each step waits about 2.5 s for queued writes, and the seal is one more step.
