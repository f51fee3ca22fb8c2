# A sequencer for keys that two builds write at once

This extends [cache-reservations.md](cache-reservations.md).

## Problem

In `marketplace`'s rollout the p99 of a `set` rose from 6.3 to 128 ms, and that of a `get` from 4.5 to 57 ms. The hottest key has 11% of the writes, so
about ten are in flight. Writer versions refused each other's reservations, and a refused write continued exclusively, which refused everyone.
The limit is 1.2 times the p99 without a change, and the contended keys have over a quarter of the writes. So even one further round for them is too much.

## Options

Only the first and the last were built.

| Option | Result |
|---|---|
| Prove from bytecode that a converter copies fields, and let equal versions share a writer version | A prototype took the p99 to 15 ms. An added or removed field still contends, and a wrong proof loses data |
| Replicas delay a reservation until the other version has written | Three rounds at best for the waiting build. One paused writer delays all others, and three replicas can grant different turns |
| Order a write that needs the stored fields directly after the write that it has read, as Gryff does | One register suffices only if one of the two builds needs nothing of the other. Both do if one field is added and another removed |
| The same, with a second register for the residual, which replicas join | Copies, conversions and reads would all need the join. A write over an expired entry has no common base, and three builds lose a field |
| Announce the value with the reservation, on a majority | Of two writers one sees the other, but the one with the higher order need not be that one |
| Orders from clocks, announced in the first round | A slow clock needs a second announcement, after the first may have been merged |
| One round for every `set` | A prototype gained 36% of the p99 and no CPU time, and was unsafe. It does not help the merge |
| **One replica orders the announcements (chosen)** | Two rounds, or three for the older build if the newer one drops a field. Entries, reads, copies and conversions are unchanged |

A write needs the fields of the write before it, but not that write's result. A newer build computes an older build's merge exactly, because it has its converters.
A newer build that drops no field stores exactly what it has announced. So a writer can usually proceed once it knows the *values* before it.
If the newer build does keep older fields, the older one reads until that write or a later one is stored. The newest build never waits, so the waits form no chain.

The exclusive write that ends a conflict reserves 2^24 sequences with its SET, as a Multi-Paxos leader does. Reservations remain the way to start, and to recover: the sequencer's state is never copied.
Sequencing every key was rejected, because each write would wait for one particular replica and send its value twice.

## What an early announcement costs

Another writer can store an announced value while its owner has no reply. The owner cannot tell whether a later write of its build began before or after it, so it can neither stop nor repeat.
Entries therefore name, for each process, its highest announcement whose SET the sequencer has not seen. Later writes, deletes included, keep that for 60 s.

The first version listed every such announcement. It passed all simulated tests, and collapsed on real processes: two senders with 10,000 sets a second each, of which one started cold with a lossy
build, went from a p99 of 1.1 ms to 5.5 s and stayed there (local, 12 cores). The backlog closed ranges, whose lists could add up to 32 KB in the hot entries. Each write received that three times and sent it three times,
so the overload sustained itself. The simulator charges nothing for bytes; `keepsHistoryShortWhileOneProcessIsSlow` now bounds them.

| Remedy | Result |
|---|---|
| One number for each process, and the sequencer refuses a lower one | Also replaces the set that recognizes duplicates. With reordered messages most announcements were refused, and 2 of 24 seeds exceeded 15 s |
| One number for each process; a writer without a reply closes the range before it ends (chosen) | A late announcement then has no effect |
| Send only the last set of a key in each batch (also chosen) | A process has at most 64 announcements of a key in flight. Combining with a set already in flight would add a round |

`SequenceRangeModel` visits every state of three sets with one exclusive write. Omitting any of its five rules gives a violation. With two exclusive writes it did not end in 7 minutes. It has no restarts, deletes or expiry;
`CacheDeleteContentionTest` has the first two.

## A silent sequencer and a lost entry

A writer that gets no reply from the sequencer learns from the entry's history whether another writer has merged its announcement. If the entry had expired, because another process had given it a shorter TTL, or had been evicted,
nothing showed that, and the `set` ended with an unknown outcome after 15 s. Release 0.3.0 had no such case.

| Option | Result |
|---|---|
| A replica reports the age of its last write, and the writer compares it with its round trip | Not built: taking effect once would depend on the rates of two clocks |
| A table of the histories of removed entries, returned with a miss | Not built: the next writer would have to extend that history too, so it is a second kind of entry in every rule |
| **The entry stays (chosen)** | On expiry it becomes a tombstone with the same order, revision and history for 30 s. Eviction skips it while its segment has had a write of a range within 30 s, unless a whole pass frees too little |

A tombstone and a value can now have one revision, and a read takes that for a miss. Eviction does not leave a tombstone, because the two other replicas still have the value.
The three cases in `CacheRangeTest` failed before. A segment that is full of contended keys can still evict one, which gives the documented unknown outcome of a lost entry.

## A priority that outlived its writer

One of 228 further seeds of `CacheDeleteContentionTest` with lost links had a write of 14 s, and another trace one of 23 s. A writer that counted as distant had a reservation of level 7 on one replica, lost its link to it, and ended
through the other two. Its release never arrived. The writers that needed that replica gained a level every eight rounds, with a backoff that grew with their wait.
A built-in replica now ignores a priority 2 s after the slot's last reservation. That decides only who may reserve, so no result depends on the clock. A shorter backoff was rejected, because it separates writers with slow merges.

## Results

Simulated, before the older build had to read: 10,000 sets a second on 20,000 Zipf keys, three processes of each build, a change that is lossy both ways, 0.4 ms a round.

| Second | p50 | p99 | Maximum, ms | Commands a set |
|---|---|---|---|---|
| One build | 0.8 | 0.8 | 0.8 | 2.00 |
| The first with two builds | 0.8 | 1.2 | 2.0 | 2.01 |
| The next six | 0.8 | 0.8 | 1.6 | 2.00 |
| A replica is killed | 0.8 | 0.8 | 1.2 | |

Real processes (local, 12 cores, one run): two senders with 10,000 sets and 10,000 reads a second each, and an added field.

| p50 / p99 / maximum, ms | Read | Set |
|---|---|---|
| One build | 0.5 / 0.9 / 5 | 0.9 / 1.6 / 6 |
| The first 15 s with the new build, whose JVM is cold | 0.9 / 73 / 393 | 1.7 / 138 / 578 |
| Two builds, warm | 0.5 / 1.2 / 6 | 1.1 / 2.1 / 7 |
| The same, with a cache node killed | 0.6 / 2.0 / 60 | 1.2 / 3.1 / 56 |

The cold sender had a warm-up of 5 s, and used 4.4 cores. Its lossy encoding takes 12 us when compiled, and 64 us on average over the first 20,000 calls.

At 100,000 sets a second from two senders on those cores, with a change that only restructures, the set p99 was 6.8 ms with one build and 15 ms with two, at 6.3 and 8.1 cores.
The cold sender first fell 2.5 s behind, with 9.9 cores in use, and then recovered. Killing a node during the overlap gave a longest request of 240 ms. With one build and 83,000 calls a second it was 28 ms.
So a sequencer's loss misses the 50 ms target, and two builds still cost CPU time.

## Wrong guesses

- **An older build can take a newer one's residual from its unmerged value.** An independent tester lost fields in two ways. The residual of a change that is lossy both ways has checksums of the merged payload, so
  an unchanged value looked edited. And with three versions, the residual was checked against the stored payload, which lacked its list elements. `CacheSequencedMergeTest` has both.
- **The sequencer's reply can be given up after 10 to 20 ms, like any third reply.** With messages delayed by up to 450 ms, that closed 41 ranges in two runs, and sets took 17 s instead of under 15.
  A writer now waits for 10 ms and four round trips: 7 ranges.
- **A range that has just opened stays open.** On that network, a reservation often took the sequencer before the range's first write arrived, and writers waited up to eight rounds for it. The opener's earlier reservation also blocked its own next one.
  With both fixed, 48 seeds stay under 15 s; one of 24 had taken 18.8 s.
- **Only the latest entry's range matters.** A replica that had missed the next write kept refusing reservations in favor of its old range. With another link lost, 4 of 301 seeds timed out.
- Reserving the range with the RESERVE would have moved the replicas' sequences apart at every contended attempt. It was dropped before it was built.
