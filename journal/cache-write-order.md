# Reading a cache-only entry from any two replicas

## Problem

Three symptoms had one cause: a hit needed two replicas with the same revision.

| Symptom | Mechanism | Reproduced on a6a52c4 by |
|---|---|---|
| P2: 13 misses under overload, 83 on 1,000 machines | The entry is on A and C. The reader hears A and B, and C times out. | `CacheReplicaLossTest`: a miss after 3.01 s |
| A request of 2.7 s while a node is paused | The same wait, whenever the two live replicas differ | The same test |
| The hit ratio falls 15 points | Under writes, the three replicas of a hot key hold three revisions. The longer the latency, the more keys are like that. | `hitsKeyThatIsWrittenContinuously` |

The histories of the P2 runs were not kept, so the simulation shows a sufficient cause that matches their descriptions, not that
each of those reads had it. The guesses for the hit ratio (entries dropped at contract, old versions read as misses) were wrong.

## Options

All but the last were rejected by reasoning.

1. **Acknowledge only when all three have the entry.** A slow replica then delays every write, and an unreachable one still lacks it.
2. **Store the writer's three tokens in the entry.** B vouches for A's entry if it would still accept that entry's token. Safe, but
   after B was paused every token for B is old, so the case that matters stays undecided.
3. **Take the highest order of a majority (ABD).** Unsafe once a replica forgets: it evicts, expires and restarts.
4. **The same, with a hash of the three incarnations in the order.** A writer that cannot reach a replica does not know its
   incarnation, and random incarnations do not say which is newer.
5. **The same, and a restarted replica asks both peers for their highest order.** Safe, but with one peer down and one restart, no
   `set` would succeed.
6. **The same, and a replica reports an upper bound of what it forgot (chosen).**

## Design

An order is (replica map generation, start number, timestamp). A key without an entry reports the highest of:

- its tombstone, or the bound of its hash slot, in a table of fixed size (1.4% of the memory, allocated on first use);
- the replica's start number, which the coordinator issues above all earlier ones. Without the coordinator it is one above the
  highest that all peers know. So a replica accepts no write until one peer knows its number: otherwise its successor could
  get a lower one while such a write is still in flight;
- the generation. A replacement node starts, and takes its number, before the old map is sealed.

An entry is current if a majority reports no higher order. A refused write takes an order above a majority's and from then on counts
a higher stored write as applied, so a hot key needs two rounds. Tokens stay, so a replica that has applied a later write still refuses a
delayed one whatever the clocks say. A copy sent after the acknowledgement is now safe, so a write no longer waits 10 ms for
the third token: it repairs that replica afterwards, 32 writes at a time.

## Cost

- A write with an unknown outcome on one replica can now be read. If that replica also missed a later write of another session, and
  one of the other two is silent, their timestamps decide. This cannot be told from an acknowledged write unless every write takes two
  rounds. To keep it rare, a reader whose two replies differ waits 10 to 20 ms for the third and takes the median.
- After a restart of B, or two deletes in one slot, B's bound is above A's entry, and the reader needs C. On Redis every write raises
  its slot's bound, because the server evicts without notice. The guess that this would be rare was wrong: `postgres-redis`, overloaded on
  5 cores, had 451 misses of bulk-loaded entries. A full command queue also counted as a lost server, not a slow one. A 4 MiB Bloom filter now
  exempts the keys that a server has never written.

## Results

`cache-peak` reduced to 5 cores of a busy machine, 1 million entries, 40,000 sets and 10,000 reads a second. One run each.

| | a6a52c4 | This change alone (d4454c8) |
|---|---|---|
| Worst hit ratio drop | 18.6 points | 0.0 |
| Baseline p99, read and set | 2,703 and 2,900 ms (overloaded) | 7.4 and 8.9 ms |

`postgres-redis` with full traffic does not fit on five or six shared cores: the JIT compilers of each rollout take two, and each Redis
server gets 0.06 to 0.2. Every such run failed, with timeouts of Redis commands and too few stale writes.

| Commit | P2 | P8 |
|---|---|---|
| a6a52c4, whose checker also excused misses during concurrent writes | 151 | 5,456 |
| 2704a4c | 451 | 5,008 |
| With the Bloom filter (e4b954d) | 0 | 2,754 |
| The same with batched flushes and only the C1 compiler | 0 | 2,805 |
| 6dfe67a, stopped during its check | unknown | the same timeouts |
| bed9a18, all data, a quarter of the traffic and C1: passed, 0 of 239,749 stale writes accepted | 0 | 0 |

`CacheRegisterTest -DcacheSeedCount=400` runs 1.2 million operations on one key, with lost links, duplicates, clock jumps, deletes and
restarts. No read returned a replaced value, and without restarts and deletes none missed or failed. With the start number left out of the
bound, each of the first four seeds returns a replaced value.
