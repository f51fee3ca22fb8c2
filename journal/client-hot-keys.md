# Writes to a hot key

## Problem

With Zipf 1.1 keys, about 550 of 5,000 table writes a second go to one key. A read followed by a
conditional write takes about 4 ms, and a key admits one winner per such exchange: 250 a second. Both `update`
and a `put` that must keep residuals have that shape.

## put

Even an old build cannot write blindly, because a newer build can add a residual in any state. Comparing
revisions would make all puts of a key conflict. A put is instead conditional on `replaceable_versions`: the
stored version and all residuals must be ones that the writer's type covers. Only a row that fails this test
is merged and written on its revision. 50 sessions put to one key at 5,000 a second with p99 9 ms. In a lossy
change, a row with a residual of another version still takes the revision path.

Those puts were at first not combined, and `random-faults` showed that this was wrong. After a fault, the backlog
of puts to the hottest key (about 65 a second) competed with itself, every exchange got slower, and puts waited up
to 198 s. Puts now use the combiner below. A write that a later one replaces within the same commit gets a
revision that no row has, so that it cannot pass a later revision check.

## update

Each `Table` applies its concurrent updates of a key in order in one commit, so throughput is not limited by
the number of winners. That leaves the backoff between processes. `ClientBenchmark` ran 50 sessions open-loop
on one key at 550 updates a second against three table nodes, 5 s a run, and checked the final count. The 32
cores were shared (load average 30 to 170). The first three variants ran alternately; the last ran afterwards.

| Upper bound of the backoff after n conflicts, in exchanges | p99 in three runs (ms) |
|---|---|
| n | 4,211, 1,576, 3,829 |
| 0 | 732, 1,432, 1,191 |
| 32 / (n + 1) | 289, 621, 454 |
| 0 for n = 0, then max(32 / n, n - 32): chosen | 973, 544, 496 |

The first guess, that linear growth would be fair enough, was wrong: any growing backoff favours newcomers,
and some updates waited for the whole run. A shrinking one approximates arrival order. The chosen form adds
an immediate first retry, for incidental conflicts, and late growth, so that thousands of writers do not
retry without delay. Those two additions are reasoned, not measured separately. At 5,000 updates a second it
had p99 880 ms in one run, against 4,681 and 5,310 ms for linear growth. No update failed in any run.

Not tried: a first-in, first-out queue of readers on the shard's leader, which should bound the wait at one
exchange per process.
