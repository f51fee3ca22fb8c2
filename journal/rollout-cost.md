# What a rollout costs beyond a redeployment

## Problem

At full size on a quiet machine (79d7aead3), the rollout had a cache read p50 of 1.5 ms and a p99 of 9.0, against 1.1 and 5.1 in the redeployment. The limit is 1.2 times. It took 2 more cores, although nothing was converted: web 0.9, table 0.5, workers 0.4.

## Method

`testing/trace-scenario` divides a run into windows of 200 ms, and lines up the latencies with process starts, steps, pauses and each thread pool's time. The JVMs' logs of compilations and loaded classes, and a CPU profile, explained the windows.
**All figures below are local,** from single runs on 10 cores of a busy host with a quarter of the traffic or less. The baseline p99 was 10 to 18 ms there, so they rank causes and judge no limit.

| Event | Share of the rollout's slowest 1%, two runs | What runs |
|---|---|---|
| The new build's first sets, and the next 3 s | 38%, 29% | Every cache node loses its compiled `runCommand` twice. Each old process loses 10 to 20 methods of its write path, and links 60 lambdas: the sequencer runs for the first time |
| The step that registers the new versions | Under 9% | The coordinator's compiler. Table and queue nodes lose compiled write methods, because their records are frozen |
| The expand, at the end | Under 9% | Compilers 1.5 cores, the sessions' own work 0.3, the coordinator 0.5 |

Between the events, a warm new process took 906 ms of CPU time a second against the old build's 820. The sequencer had 34 of the difference, writes in two versions 28, reads 7, and the compiler most of the rest.

## Changes

| Change | Gain by itself |
|---|---|
| Builds with the same fields share a writer version | Two overlapping sets take 4 commands, not 6 (simulated). The sequencer's code and its 34 ms a second are not needed in a lossless rollout |
| A replayed conversion is compared with `equals`, if its result is immutable | Its digests were 13 of the 35 ms a second. In a hot loop, a put before the switch takes 0.92 us, not 1.16. This also applies to lossy changes and to workers |
| Proven converters run unchecked, and a put encodes once | 0.43 us, as with one version; after the switch 0.63 in place of 1.0 |
| Shards freeze their records only when a worker has the new converters | A write of a frozen row stores a tombstone and moves the row: `commit` took 74 ms a second on a table node, against 50. In `marketplace` the workers come last, so that lasted for the whole rollout |
| The warm-up of link checks covers direct links | It had covered only those through relays. Not measured |

With the first three changes and [paced compaction](space-reclamation.md), the rollout's cache read p50 was 1.2 ms against the redeployment's 1.1, where it had been 2.5 against 1.6. Its p99 was 1.4 times the redeployment's, where it had been 2.4 and 1.7.
That run also had other changes of the cache path, and less traffic. The worst second of both phases is now the registration of a worker's 750 sessions.

**On the quiet machine,** with an eighth of the data and only the first two changes (11011034, one run), the rollout's p99 was 5.1 ms for cache reads and 7.6 for sets, against 4.3 and 6.8 in the redeployment.
Only the consumers missed their limit, with 15.5 ms against 14.9. The slowest calls were in the steps, when the compilers of the workers, the web processes and the coordinator took 4 cores.

At full size with the first three (59650db2, one run), **the rollout still missed its limit:** 5.3 ms for cache reads, 7.0 for sets, 13.5 for table writes and 14.8 for consumers, against 4.0, 5.7, 10.9 and 11.0.

## One writer version for equal fields

A `set` conflicts with those of other *writer versions*, which were the builds' newest format versions. [The sequencer](cache-sequencer.md) makes that cheap, but not free, and a change that only restructures has nothing to merge.

| The shared number | Verdict |
|---|---|
| The oldest equivalent version of the build | It conflicts in the next rollout, which removes the old codec. A newer build also prunes that version from an entry's history, so a retry could take effect twice |
| The oldest equivalent *live* version (the prototype) | It changes at the contract, in all processes at once, and has the same problem with retries |
| A class of versions, kept in the fleet state | Converters are not pinned before the switch, so two builds of one version can differ |
| Any write without a residual | No proof is needed. But the writes of one build would then conflict with each other if a field is added |
| **1, for every build that has the fields of the oldest live version** | Chosen. It needs no protocol field, and stays the same through both rollouts. The set of such builds only grows with the epoch, so a retry may keep it |

Five rules follow.

- An entry can have a residual from an earlier, lossy converter of the same version. The old build keeps it and the corrected one replaces it, so those two are not equal. A set that sees one takes its own version, or becomes exclusive if it has already sent.
- A sequenced set takes its own version, by which the range's entries name it.
- A build's own version and 1 do not count as two builds. Otherwise the sets in flight at the end of a range opened the next one, for ever.
- A set whose version changes starts again. **The first commit lacked this, and lost a field:** a lossy build's set, paused from the rollout until after the contract, got version 1 and ended with an old build's set. A second reader and the author each found it by reading; no random run had.
- A set ends with a later one of its build under either version. Without that, one of 150 seeds on a lossy network had a set of 5.5 s. With it, the longest in 30 such seeds is 0.9 s, against 1.3 s with separate versions.

`CacheEquivalentBuildsTest` fails without the first, third or fourth rule.

## Not built

| Option | Reason |
|---|---|
| One parse, delta and compatibility check for all sessions of a JVM | A real process has one session. All of a contract's session code took 130 ms for 750 sessions, far less than its compilation |
| A rehearsal of the step until it is compiled | Thousands of iterations at each start, for code that a real process runs a few times |
| Lambdas as ordinary classes, all preloaded | It would end the deoptimizations at unlinked call sites, which the trap limits do not prevent: about 10 compiled methods on a table node at the switch, and 3 on a cache node at the first conflict. It needs a bytecode rewriter in the build |
| A warm-up of the sequencer | A lossy change still has the first row's event. The client's part would need replicas in its own process |
| The idle policy for compiler threads | Idle threads are harmless only if they yield ([idle scheduling](idle-scheduling.md)) |

## Wrong guesses

- That the sessions' handlers delay the requests' I/O thread. They have had their own threads since [the switch's latency](switch-latency.md).
- That hot keys stay with the sequencer after the rollout. A range closes at the next step, or 10 s after its last overlap.
