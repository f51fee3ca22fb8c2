# What broke at 12, 32, 102 and 1,000 machines

The figures are in [the benchmarks](../docs/benchmarks.md#scaling). Each fix was checked by the next run, not by
alternating runs, so no gain below is isolated. All runs together took 786 core-hours.

## A wrong guess about cost

I estimated 150 us of CPU for each side of a request. With TLS, a user-space tunnel and one shared core, an application
machine was saturated at 1,000 operations a second, and still at 450. So 250,000 cache writes a second did not fit beside
the conversion, and the runs used about 200 a second for each application machine.

## 12 machines

No violation in either run that was checked. A node on one saturated core needed about a minute to replay its log and
catch up after a power loss. Clocks were moved by +1 h (queue and cache), -2 h (table), +10 min (the coordinator's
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

## What still grows with the square

Connections: each application process has one to each store node that it uses, about 330,000 for the web processes
alone. That is what broke this network. A routing tier, or one proxy for each zone, would bound them for one more hop; neither was built.
The coordinator needed no relay for its CPU: the leader's machine stayed at or below 35% of 8 cores with 2,570 sessions.
Its steps still took over 1 s, and a coordinator failover was not tried at this size.
