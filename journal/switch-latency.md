# Foreground latency at the switch

## Problem

In `marketplace`, p99 rose to between 0.5 and 1 s for ten seconds after the switch, even with the backfill at its minimum.
One percent of a 100 s phase is one second, so this alone breaks the limit.

## Method

A shortened `marketplace` with full traffic, and p99 for each second. **Each row is one run.** The host's other load
varied, and other changes landed between the groups of rows, so compare only within a group.

| Commit | Variant | Cache read p99, ms: baseline | Migrating | Worst second |
|---|---|---|---|---|
| 7852744 | Parallel collector | 5.1 | 971 | 1,057 |
| | No uncommon traps | 6.2 | 471 | 602 |
| | Also one I/O thread an application and a cache node | 26 | saturated | |
| | Also no coalescing | 27 | saturated | |
| | One I/O thread and ZGC, on Java 17 and on 25 | saturated | saturated | |
| 74dad47 | Batched cache commands, two I/O threads | 11.9 | 98 | 130 |
| | The same with generational ZGC on Java 25, on a busier host | 15.4 | 408 | 465 |
| Before 77f9379 | A third of the load on 10 shared cores | 5.9 | 416 | 436 |
| 77f9379 | The same with preloaded classes and inline concatenation, at half the load average | 2.7 | 26 | 42 |
| 77f9379 | Full load, default budget | 1.7 | 16.9 | 123 |
| | Three compiler threads and a quarter of the compile thresholds | 1.6 | 22.5 | 72 |
| | A budget of at least 1, on a busier host | 5.7 | 15.0 | 94 |

## Causes found

- **Uncommon traps.** C2 leaves out branches that have not run. A trap limit of zero compiles them, for about 4% more CPU time.
- **Class hierarchy assumptions.** With traps off, a cache node still lost 23 compiled methods in one millisecond, when the sweep
  first used another subclass of `ByteString`. An application lost its stream code at the first `limit()`. `ClassPreloader`
  initializes those classes at start-up.
- **Unlinked `invokedynamic`.** The first string concatenation or lambda in a cold branch deoptimizes the method.
  The build now compiles concatenation inline.
- **A cold codec.** The new version's codec first ran at the switch, and generated 33 reflection accessors. `CodecWarmup`
  runs it on the first writes. Not measured alone.
- **Safepoints.** Conversion threads at nice 19 were a mistake: on saturated cores a JVM waited up to 857 ms for one to reach a
  periodic safepoint. The benchmarks now use nice 4 and no periodic safepoints. Not measured alone.
- **The harness.** A load generator ran the barrier handlers of its 200 sessions on the threads of its traffic. They now have their
  own. This changes the measurement, not the product, and `baseline` does not have it. Not measured alone.

## Wrong guesses

- One I/O thread an application saves a quarter of its CPU time, but runs too near saturation for a low p99.
- ZGC's short pauses did not pay for its barriers at this load.
- The adaptive budget looked broken because it stayed at 11,000 rows/s. It was right: the machine had no headroom. Unchanged, it
  reaches 200,000 to 350,000 records/s now that the foreground takes 14 cores instead of 22.

## Not tried

A rollout runs the new JVM at full rate beside the old one for 7 s, which adds a third to the load. Moving the traffic instead would
lower that phase's p99, but would leave real traffic unmeasured during the warm-up.

## Result

At full size on fcfb507, the migrating p99 is at most 1.7 times its baseline; it had been over 100 times. Two steps remain.
The budget should take its baseline from before the rollout, which would lower p99 and the rate. Each batch must then cost the
foreground less, since the target rate is twice today's.

`cache-peak` regressed: its load generators fall seconds behind once the new release runs. It was first run after all of these
changes. One suspect is that a generator now has an I/O thread for each 25,000 operations a second instead of each 15,000.
A run with the old ratio was stopped before its report. In it each cache node used 1.5 cores with no backfill, so the other
suspect is the cut from four I/O threads to two on cache nodes. Both changes are in 77f9379.

The cause was [neither](cache-peak.md) alone. The work on p99 continues in [idle scheduling](idle-scheduling.md) and
[the budget's controller](budget-controller.md).
