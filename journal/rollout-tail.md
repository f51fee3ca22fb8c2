# The slowest calls of a rollout

## Question

Which seconds of `marketplace`'s rollout hold the slowest 1% of consumes, which a redeployment lacks? That is about 490 calls, or 0.7 s of them.

## Method

Nine runs with all of the traffic and half or an eighth of the data, on two virtual machines with 32 cores. `testing/trace-scenario`'s windows were extended to every operation type, beside the JVMs' logs and `perf`.
**The hosts withheld 0.2 to 8 cores on average in a phase, and one disk stalled for up to a second.** Cache read p99 followed the stolen time, from 2.0 ms at 0.6 cores to 16 ms at 6.4.
So these runs count events, pauses and CPU time, and compare no p99.

## Causes

| Event | Share of the rollout's slowest consumes, three runs | What runs |
|---|---|---|
| The expand, in the rollout's last 0.6 s | 8%, 20%, 33% | With the switch, about 12 more CPU seconds in 1.6 s. Over half is the optimizing compilers of all JVMs, because 2,100 sessions make the step's code hot. Staging begins in the same instant |
| A worker's first two collections | 11%, 10%, 16% | Each copies 26 MB of start-up objects in 45 to 60 ms, half of it in page faults. They come 20 and 50 s after its start, so those of the redeployment's workers fall in the rollout |
| The step that registers the new versions | 4%, 18% with one such collection, under 2% | The coordinator's and the workers' compilers, for 0.4 s |

Wrong guess: a worker's 750 registrations. They cost the redeployment as much.

## Changes

| Change | Gain by itself, one run each |
|---|---|
| `SurvivorRatio=64`: the first collection promotes what does not fit | A worker's second pause takes 13 to 26 ms in place of 41 to 62, and a web process has one long pause in place of two. Later pauses are unchanged. A bulk load causes about three times as many marking cycles on a table node; the traffic and the conversion caused none |
| A probe's answer uses the channel's allocator | The leader probes late members in a step. Its heap buffer was the first of its class, and the worker lost three compiled methods of Netty's write path. It now loses none there |
| `ShortStop` is preloaded | The first stop no longer discards an application's compiled `recordLatency` |

## Failed or rejected

| Attempt | Result |
|---|---|
| `MaxTenuringThreshold=0` | One long pause too, but a promoted queue node keeps its successors alive. Every second pause of a web process took 7 to 9 ms in place of 2 to 3 |
| Four times the thresholds of the optimizing compiler | It halved the compilers' time in each step: 3.5 CPU seconds in place of 6.7 at the switch. But the baseline then compiled twice as much, and its queue nodes and workers took a quarter more CPU time. A slower baseline is no gain |
| `AlwaysPreTouch` | Not tried. It would end the page faults, but every JVM would occupy its whole initial heap |
| No staging during a step | Not built. The freeze and the first batches are about a third of that step's CPU time |

## What remains

The first large frame discards three compiled methods of Netty's write path on every store node, and the first attachment three more. The cause was not found: the class log names no new buffer class then.
