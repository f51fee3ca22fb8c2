# What broke at each size, up to 1,000 machines

The first series had no relays; its reports are `reports/*-direct.json`. The figures of [the second](#the-second-series-with-relays) are in
[the benchmarks](../docs/benchmarks.md#scaling). Each fix was checked by the next run, not by
alternating runs, so no gain below is isolated. The first series took 786 core-hours.

## A wrong guess about cost

I estimated 150 us of CPU for each side of a request. With TLS, a user-space tunnel and one shared core, an application
machine was saturated at 1,000 operations a second, and still at 450. So 250,000 cache writes a second did not fit beside
the conversion, and the runs used about 200 a second for each application machine.

## 12 machines

No violation in either run that was checked. A node on one saturated core needed about a minute to replay its log and
catch up after a power loss. Clocks were moved by +1 h (queue and cache), -2 h (table; -50 min in the repetition), +10 min (the coordinator's
leader) and -30 min (applications). One table disk was limited to 300 operations a second while another replica was replaced.

## 32 machines

- **Hot keys stalled the backfill.** In a first trial with a lossy build, every `put` read its row and wrote on its
  revision. An exchange took longer than the gap between puts of the hottest key, and the retries grew until one table
  group was saturated. Conversion fell from 180,000 rows/s to almost nothing; in a parallel trial one write took 92 s.
  Puts of one key are now combined (`client-hot-keys.md`). The stall did not recur, but later runs converted rows with a lossless build.
- **Two cache-only reads missed** an acknowledged entry in that trial. With the cache's later changes
  (`cache-set-protocol.md`) there were none at 32 or 102 machines.

## 102 machines

- **One slow node stopped the bulk load.** Every loader ends up waiting on the slowest shard. That node spent its core
  on repeated batches, which came after 3 s or at once after `OVERLOADED`, while the other 35 were idle. Large background
  requests now have a 15 s attempt timeout and back off for seconds. The load then took 157 s.
- **The same node was the straggler.** Its shard converted 13,000 rows/s against a mean of 25,000, and the last 17% of the rows
  took half the time. Splitting ranges does not help when the leader's core is the limit. Not fixed: it needs leadership to
  move away from a saturated node, and more shards than nodes.
- **94 timeouts** on three application machines, in the examples all while a new JVM started beside seven others on one core.
  Not fixed. Retries after 400 ms probably add to that overload.

## 1,000 machines

Changed beforehand, by arithmetic: a confirm round checked every link of every process, up to a million checks that all had
to pass within 1 s. A process now checks its 32 most recent links and those with an unanswered call, and the timeout
rises with the number of shards. This narrows P6: a cut link that has carried no call since is not always found.

The machines took 10.5 minutes to start, and the time left allowed 1 billion rows. A short throughput test ranked them, and
the slowest 15% became cache nodes or converters. Times are from the start of the run.

| Time | Event |
|---|---|
| 22 s | 579 nodes are ready |
| 115 s | Some loaders cannot reach two table leaders, whose followers still can, so no election helps. I cut those machines' power and evicted them. The same failure then appeared and cleared elsewhere, so that was a mistake |
| 371 s | The data is loaded. Three loaders have failed with cache timeouts |
| 418 to 525 s | About 2,090 JVMs ramp up to 50,000 cache writes/s. Each application machine calls 576 nodes. The infrastructure reports missing links on 27 machines |
| 525 s | I killed one worker on each of 226 application machines, which made their runners stop their applications. These are the report's `failures` |
| 587 to 628 s | Failed peer checks of cache nodes hold the change for 40 s. The next two steps take 1.5 and 2.5 s |
| 628 to 811 s | Conversion. 90% is done after 112 s; stragglers take the other 71 s |
| 960 to 1,059 s | A zone is cut off, and the second change waits. The two table groups that had lost a node have no quorum, which the checker did not know |
| 1,130 to 1,190 s | Failed peer checks between cache nodes hold the contract for 60 s. The cause is unknown |
| 1,191 s | The process that was paused for 13 minutes resumes. No stale write is accepted |

The run failed: P8 21,080 and P2 83, with none of the other promises broken.

- Of the P8 examples, which are at most ten a host, 93% are from before 600 s and nearly all others from the zone partition.
  None is from the conversion.
- All 83 P2 violations are reads that missed a bulk-loaded cache-only entry, between 400 and 600 s. The likely cause is an entry
  that reached two replicas, of which the reader could not reach one. That is not confirmed: the histories stayed on the machines.
- The 229 hosts that stopped early did not verify their slices, so 54% of the keys were not sampled at the end. The queue was not drained.
- `machineCount` is 995, because five machines had lost power and left no result. Host names in the report are replaced by indexes.
- `faultCount` is 2,222, but 13 faults were declared. The rest is a harness bug: a host that leaves the timeline early logs every
  application as killed when the run ends.

## What still grew with the square

Connections: each application process has one to each store node that it uses, about 330,000 for the web processes
alone. That is what broke this network. A routing tier, or one proxy for each zone, would bound them for one more hop; neither was built.
The coordinator needed no relay for its CPU: the leader's machine stayed at or below 35% of 8 cores with 2,570 sessions.
Its steps still took over 1 s, and a coordinator failover was not tried at this size.

## The second series, with relays

`relay-tier.md` has the design, and what broke in the relays on 104 and 157 machines. Records shrank to a median of 140 bytes, and the switch delay
is now measured from the exit of the last old process, so the two series do not compare directly. The 35-, 104- and 157-machine runs shared one
network of 296 machines, large enough that it set links up on demand. The series took 957 core-hours.

- **Idle links.** Cache nodes talk to each other only in peer checks, the likely cause of the 40 to 60 s holds. Nodes and relays now call their peers every
  10 s. Single rounds still failed without a fault, once on 104 machines and once on 1,000, both from an application to a cache node.
- **Stragglers are not fixed.** On 104 machines, one table machine was at 99% CPU against a median of 63%, and the last 2% of the rows took
  30% of the time. On 1,000 machines they took 24%. Moving leadership by load was not built, and more shards than nodes were not tried.
- **The adaptive budget** reached 60 to 100% of the unthrottled rate on 35 machines. On 1,000 it stayed near 300,000 rows/s for its 40 s, because the cache was saturated.
- **A coordinator failover** during a backfill completed on 35, 104, 110 and 157 machines.
- **The harness** no longer counts other hosts' applications as killed, outlives the crash of an application, and fails a run in which a machine is lost
  undeclared. Partitions were injected up to two minutes after the timeline began to wait for them, and the cut-off zone's errors are excused from that start.

### 19,500 sessions

The limit of 20,000 open files leaves no room for 20,000 sessions. With 20 application machines and a coordinator of 4 cores, the first confirm round
cost the leader its leadership. Once re-elected it probed every member at once, and ran out of file descriptors. Steps then took 4 to 5 s each, with the tunnel
carrying 22,000 heartbeats a second besides. At most 128 probes now run at a time, and the heartbeat interval rises to 2 s; neither gain was measured.
Three attempts on a few shared cores of one machine, the last after these changes, failed with at most 8,058 sessions registered.
`barrier-latency-19500.yaml` has never completed.

### 1,000 machines

A 5 s CPU test ranked the machines, and the fastest became table nodes. Cache nodes got nearly the slowest.

| Time | Event |
|---|---|
| 19 s | 597 nodes are ready |
| 423 s | 4 billion rows are loaded through the relays. No loader fails |
| 539 to 559 s | Baseline with 2,100 JVMs and 250,000 cache writes/s. The median machine of each serving role is at 35 to 45% CPU |
| 562 to 574 s | Expand takes 2.8 s. The switch takes 9.6 s, because a peer check of one cache node fails and the round is repeated |
| 570 to 590 s | The cache machines saturate, and shed requests. The client gave up on those after 3 s: 93% of the sampled errors |
| 614 to 1,041 s | Unthrottled conversion, at 14 million rows/s until 850 s. No sampled error is from this time |
| About 1,280 s | A zone is cut off, and the second change waits |
| About 1,340 s | The partition is removed. The zone's runners reach other hosts again, but none of the 333 reaches host 0, which also has the coordinator's leader. They give up after 60 s and later stop their nodes |
| 1,701 s | I stopped coordinator-1 to end the run and collect the results. That is the report's first failure |

- **Wrong guess: 60 cache nodes.** I moved 24 cache machines to the relays, from a steady 20% CPU on smaller clusters. But the cache's CPU had doubled
  after the switch on those too, and here it started from 43%.
- **Why host 0 stayed unreachable is not established.** The harness's own connections to it failed too, which points to the network. The leader's probes and
  1,000 reconnecting members may have provoked it. That machine still has 1,000 peers, which the relays do not bound.
- **The P8 count is inflated, by an unknown amount.** `heal` records the earliest and the latest end of a partition. A runner that gives up in between records only the
  earliest, so its applications count as healthy while they are still cut off. That zone has 1,055,350 errors, and the others 15,155 and 6,475. Not fixed.
- Each host reports only ten examples, so the samples favour the first errors.

## The third series: 105 machines

It took 40 core-hours, which did not allow another 1,000-machine run. **The scenarios are easier than those that failed:** the first change keeps the adaptive budget,
as the target requires, and `scale-1000.yaml`, which has not run in this form, has 90 cache nodes for fewer relays and converters. `scale-100.yaml` has the failed run's
nodes, load and second change, which is still unthrottled. It adds a machine for host 0, a baseline of 40 s for 20, and a lower priority for scans.

| Finding | Change | Evidence |
|---|---|---|
| An unfinished `heal` ended the partition | Its start is an event of its own | `OperationCheckTest` |
| Runners stopped their nodes after 60 s without host 0 | They wait until the scenario's timeout. The silence still fails the run, so a long `heal` cannot excuse errors unnoticed | `ProgressClientTest` |
| Host 0 also had the coordinator's leader | Host 0 may have no instance | The partition healed on 21 and 105 machines, as it had on 110. **Why that machine stayed unreachable on 1,000 is still unknown** |
| Examples were the first ten errors | The example nearest in time to its predecessor is dropped | `FindingsTest` |
| Stragglers | `leadership-balancing.md` | The tail fell from 30% to 15% of the time |
| A killed relay saturated its group | `relay-tier.md` | No error on 105 machines |
| Cache CPU doubled after the switch | Conversion on a read no longer bypasses the relays (6ff5866) | 11% before and 14% during an 81 s conversion on 21 machines; 17 and 19% on 105. These means would hide a short peak |

A wrong guess about host 0 was TCP's retransmission backoff, since only existing connections had failed. But the transport closes such a connection after 6 s.

Two trials on 21 machines, with 6 table nodes and 15 million rows, came first. Neither had a violation, and the first had all the faults.

- **The handlers' p99 rose from 132 to 201 ms,** while every other type met its limit. Steps reported no latency, so the budget could not see them. In the second trial they did, scans had
  a lower priority, and every type met its limit. Its baseline was higher too, so neither change is isolated.
- **The budget took 121 ms for the baseline of cache writes,** where the harness measured 219 ms, and converted 5,000 rows/s for 30 s until it adopted a new one. The likely cause
  is that it uses its fastest recent period, which was in the load's ramp. That did not recur on 105 machines, with a later controller.

On 105 machines the budget held about 800,000 rows/s, against 1,450,000 unthrottled in the second series. Table reads and writes limited it. The table reads inside handlers and cache misses
often exceeded the budget's own limit, with 95 to 130 ms against 91 ms; the harness measures those only as part of the calling operation.
