# Backpressure

## Problem

At twice the sustainable load, memory must stay bounded, the excess must be refused explicitly, and heartbeats and barriers
must get through. A stale process that sends flat out may raise the others' p99 by at most 20%. Neither had been shown.
`overload.yaml` never reached the nodes' limits, because the load generator kept at most 4,096 operations in flight.

The scenarios now lift that cap, and have checks that fail: a memory limit on the nodes, a minimum of `OVERLOADED` errors, no
other error, and at most 5 s each for the switch delay and the contract step.

## A saturated table: `overload.yaml`

The first two runs had five contended cores, so their figures show only the kind of failure.

| Change | Result |
|---|---|
| None | The nodes refused the excess. The applications kept accepting operations until they only collected garbage. Expand took 23 s, and two processes could not stop |
| A session refuses beyond 16,384 operations in progress; a refused foreground request is not retried (it was sent four times) | Steps took 5 s. The backfill converted 4,715 rows in two minutes, because foreground commands filled every log entry. 7,224 errors were not `OVERLOADED` or fell outside the stage; the examples were timeouts and one consumer error |
| Every eighth full entry takes one background command | Passed on 32 quiet cores (74dad47): 7.07 million operations, of which 5.24 million were refused, no other error, and the whole change in 26 s |

On 7ecad72, with 18 shared cores, it passed again: 4.96 of 6.73 million operations were refused, so the load was over four
times what the shard completed. The switch delay was 1.5 s, and no table or cache node exceeded 2 GiB.

The table's last run changed the machine too, so it does not isolate the third change; `ReplicationTest` does.

A node's queues are bounded in bytes, not in time. On a node that is starved of CPU, a full queue can outlast the client's
15 s timeout, as in the second run. A bound in time was not built, because it would turn every stall into errors.

## A saturated cache: `cache-overload.yaml`

One machine's clients cannot saturate a cache node, so the scenario runs those nodes in the interpreter. They then sustain
about 3,000 writes a second, and are offered 40,000. Single runs on five shared cores, with two senders:

| Change | Switch delay | Contract |
|---|---|---|
| None. Cache requests finish on the I/O thread, so admission control never sees a backlog, and `raiseFence` timed out behind it. Another run shared the cores | None in 94 s | |
| `LoadShedder`: 200 ms of CPU time for each pass over the sockets | None in 100 s; peer checks time out | |
| 100 ms, and clients retry a refusal for 3 s | 66 s | Over 10 s |
| 50 ms | 26 s | 26 s |
| The same with the other changes up to 450300c | 8.0 s | 8.9 s |
| `BatchWindow`: a client halves its window when a majority refuses a batch | 7.6 s | 6.8 s |

**The last row misses the scenario's 5 s.** A step waits for the operations of the previous epoch, up to one session timeout
(5 s here), and such a node needs longer than that for one process's backlog. The row before it came from a partly rebuilt
tree and shows how much the runs vary, so the gain of `BatchWindow` in step time is not established. It cut the longest
operation from 22 s to 11.5 s.

A first version of `BatchWindow` failed a command without passing through the write's own failure handler. A write whose
earlier round had reached a replica was then reported as refused, and the scenario's checker reported 1,184 violations of P2.
That version was not committed.

Clients now retry a shed request for the whole 15 s. On 1,000 machines (450300c), one-core cache nodes shed for 5 to 10 s after the
switch, and the limit of 3 s turned that into errors. The table above predates this change. On six cores shared with other runs, the full
`cache-overload.yaml` failed with either limit: P8 6,200 with 3 s and 5,912 with 15 s, and switch delays of 81 s and 47 to 71 s. The longest
set took 28 s and 55 s.

The shedder measures the thread's CPU time, because elapsed time would refuse requests after every pause. It counts only
requests that finish on the I/O thread, because a cold table leader could use the allowance on the requests of one failover.

With those 15 s of retries, the full scenario failed twice on 7ecad72. Both runs ended because the three contracts took over 10 s.

| Cores | Switch delay | Errors other than `OVERLOADED` |
|---|---|---|
| 6, saturated | 9.3 s | 223 timeouts, 216 of them in the 20 s after the four senders' JVMs were launched |
| 18 | 6.3 s | None |

## A stale sender: `stale-sender.yaml`

The old throttle let 100 stale requests through every 10 ms, counted them only once they were refused, and would have stalled
a relay's shared connection. `StaleRequestPacer` reads 3,333 requests a second from a connection whose requests are mostly
stale. It counts calls, so a sender that filled its cache batches would get 60 commands for each.

**The 20% limit is missed.** About 9,000 stale writes a second reach the stores and none is accepted. On a quiet host the others' medians
rise by at most 21%, but their p99 rises far more:

| Commit | `maxP99Ratio` | Note |
|---|---|---|
| 74dad47 | 4.46 | A burst of 10,000 stale requests was allowed |
| d1fbfb0 | 4.66, 2.72, 2.42 | A burst of 256. The host was busy in the first two. In the third, cache reads went from 1.2 to 2.6 ms and table writes from 8.5 to 12.6 ms |
| 4096776, without the first flood | 4.08 | A busy host. Cache reads 1.17, cache writes 1.19, table reads 1.24, table writes 1.35, enqueues 4.08 |

The cause is not established; no profile of a flood was taken. The last run suggests two parts. The first refusals deoptimize
the nodes' request paths, once. And the stale sender opens a producer before each enqueue, which is a replicated write that no
fence refuses. Giving `queue.openProducer` an epoch is the next thing to try. 7325e22 lowered the paced rate from 5,000 and
removed the burst after each pause of the sender; with it and the JVM options of switch-latency.md, one run of 0604176 had a ratio of 1.65.

A diagnostic run of 498dce3, whose stale sender reused one producer for each shard, had ratios of 1.26 for table reads and
1.09 to 1.17 for the other operations. The scenario itself is unchanged.

Two costs of a stale write are now gone. The built-in queue refuses a stale `openProducer`, whose header is optional so that earlier
log entries replay unchanged. With that alone, one run had a ratio of 1.64, on a host where p99 drifted threefold within the run. And a
leader refuses from its applied state, where it had first confirmed its term with a follower.
[cache-peak.md](cache-peak.md#a-step-under-overload) has the later runs of `cache-overload`.

### The first flood

Wrong guess: the core that handles the disk's interrupts caused the miss. Without it, three runs of 26740dc had ratios of 2.28, 2.17 and 1.94. Two earlier runs that passed, at 1.19 and 1.02, had busy hosts and so high baselines.

The p99 of each second shows that the miss comes from the first of the five floods. In the other four of one run, the cache write p99 was 1.3 to 1.8 ms, and between them 1.3 to 2.7.
In the first flood of the next run, it went from under 2 ms to between 3.9 and 8.0 for 3.5 s, and back, while the machine's CPU use went from 37% to 73%.

| Share of CPU samples in the JIT compiler | First flood | Last flood |
|---|---|---|
| The stale process | 79%, or 17 CPU seconds | Not profiled |
| A cache node | 32% | 0.2% |
| A table node | 21% | 1.4% |
| A queue node | 20% | 1.3% |

The nine nodes together compiled for about as long as the stale process, which shares their machine. In the last flood, the paced reads of its connection were 8% of a cache node's samples.
Refusing synthetic requests at a node's start might remove the nodes' half. That was not tried.

## Pacing a healthy backlog

With Adopt limited to 500 ms, `overload` still failed on 12 shared cores, with a switch delay of 5.9 s. Its Fence stages took 2.4 s, and status
reported a table node as unreachable. Each sender had up to 16,384 requests in its socket when the fence arrived. `StaleRequestPacer` took them for a
stale process and read 3,333 a second, and the sender's link check waited behind them. Accepted requests now earn up to 32,768 tokens, which expire after
3 s without one, so a process that resumes after a pause is paced as before.

A local profile of that overload had the table's I/O threads spend about 30% of their time on stack traces, although `PhasegateException` has none: the first
dependent stage of a failed future wraps it in a `CompletionException`. Another 15% was in `PendingBytes`, mostly formatting the refusal's message. Both are removed; the gain was not measured alone.
