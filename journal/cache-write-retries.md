# Cache writes that take effect twice

## Problem

A full `postgres-redis` run on an overloaded machine had 31 P2 violations. In each that was printed, a set took up to 2 s. A reader
saw its value, a later set was acknowledged, and then a reader saw the first value again. The simulator had not found it, because
its check orders two writes only by their acknowledgements.

The set had reached one replica and timed out on the others. The retry was a new write with a new, higher order.

## Changes

A retry now sends the same order again. A refused set ends if each replica of a majority holds a later set of its version, or a delete.

| Code | P2 violations in each run | Where |
|---|---|---|
| Before | 31 | The 10 printed: in the first rollout, in a backfill and under the stale writer's load |
| With that change | 7 | 5 in the first rollout, and 2 misses in the verification |
| And the wait below | 45, 27 | All that were printed (10, 27) in the first rollout |

The host's load differed between the runs, so the counts do not measure the changes. The locations do.

In the two misses, one server seems to have lacked the set, with its slot's bound raised above the entry by another key. The reads took 40 and
67 ms, and a reader gave up on the third server after 20 ms. It now waits, unless the bound comes from a restart.

## Refusals between builds

While builds with different newest versions write one key, a majority could refuse a set that one replica has applied and a reader has
seen. It must be sent again, because the other build's merge may lack its fields, and that also restores the shared fields. So readers saw
A, B, A, although B began after A was read. A and B overlap, so the final value is still one that some order of the calls gives.
A contending delete can cause the same for a set that is in flight.

| Idea | Why it is not enough |
|---|---|
| The retry writes only the fields that the other build lacks | An older build does not know which those are |
| The retry reports an unknown outcome | An error in each rollout (P8) |
| Readers return only what a majority holds | A hot key rarely has such a value, and a crashed writer can leave none |
| No preemption of a reservation that a majority granted | Needs releases and an expiry, and fails when the expiry does |

Easing the checker to regular-register semantics would have passed, and was not considered a fix. At an eighth of `marketplace`'s data, one run
had 9,228 violations, whose kinds were not kept.

The rule has two parts. A reader returns only a *chosen* entry, which every later write merges. And each entry records the last order of each
other writer version that it has merged, from which a refused writer learns that it is done. `CacheWriteOnceTest` failed in 8 of 8 seeds before it.

| Way to make an entry chosen | Result |
|---|---|
| Only a majority with one revision counts | Not built: the replicas of a hot key hold three revisions. A later write of the same version also counts, if the replica says that no other version reserved in between |
| Read again, then rewrite the entry under a new reservation | Rewrites preempted each other and the writers. 14 tests failed with errors or misses under lost links and reordering |
| Send the entry's own write again, and rewrite only after three refusals (chosen) | It preempts nobody, and all tests pass |

The earlier rule, that a set is done if each replica of a majority holds some later set, could also lose a field: an unfinished write of another build could lie between the two. It now needs a chosen entry.
A restarted replica's copies have no history, so a writer takes it from any replica with that revision.

More seeds of that test found two further faults. Two sets of one version could merge different unfinished writes of another, so a writer now merges
only a chosen entry of another version. And a writer that found its own unfinished write sent it again, above a set that had begun since.

## Cost

Simulated, on one key with two builds, and 30% of the messages delayed by up to 30 ms. Latency of all operations, in ms, over 8 to 16 seeds:

| | Median | p99 | p99 when each client has lost a link |
|---|---|---|---|
| Before | 2 to 4 | 62 to 167 | 189 to 547 |
| Chosen entries | 6 to 18 | 71 to 169 | 351 to 14,274, with 2 timeouts |
| And one rewrite at a time for each session and key | Not measured | Not measured | 354 to 4,911 |

A rewrite with the highest priority was a wrong guess: once abandoned, its reservation blocked every writer.

## Left open

[cache-tombstones.md](cache-tombstones.md) resolves both.

A `delete` that contends with a set can make it take effect twice; see [the independent check](independent-check.md). Commit b5eed7e has the failing test.

One `release-week-postgres` run with saturated Redis servers had an early form of this change. Two reads returned a replaced value, which fits the second of the further faults above.
Two others missed an acknowledged entry. That is unexplained; a guess is that one server lacked the entry and a second refused the read as overloaded. `postgres-redis` has not run at full size since.
