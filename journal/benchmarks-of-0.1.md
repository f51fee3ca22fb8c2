# The benchmark runs of release 0.1.0

Every run behind the figures of that release, by commit and host. They used the JVM options of `scenarios/common/benchmark-jvms.yaml`
at dc71e2e, and converters that were declared lossless.

The one-machine figures are from an otherwise idle virtual machine: 32 AMD EPYC cores, 125 GiB, one disk, OpenJDK 17 with
[these options](../docs/reference/sizing.md#jvm-options). Every store has three replicas, with fsync on. A synchronous 4 KiB write takes 0.13 ms, and a
round trip between threads on two cores 50 us. The host has other tenants, whose load varies between runs.

A range is over three runs with seeds 1 to 3. **A figure without a range is from one run.** `baseline` is a tag, and runs
its own scenario files and load generator, so a ratio to it includes changes to those and to the JVM options. Unless stated,
no run had a violation or an application error. Run one with:

    taskset -c 0-30 bin/phasegate scenario run scenarios/NAME.yaml --seed 1 --report report.json

Core 31 handles the disk's interrupts. Runs of commits before 2802e2c used it too, as did the `baseline` runs beside them. The *second machine* has the
same size, but a busier host, which at times supplies new memory at only 45 MB/s a thread.

## Summary

| Figure | Target | Measured | Met |
|---|---|---|---|
| Upgrade time, `marketplace` | 85 s | 160 to 203 s; 340 s on a busy host | No |
| p99 while migrating | At most 1.2 x baseline, or 1 ms above it | Cache calls within it; durable writes up to 8% above it | In two runs of four |
| p99 in the rollout | The same | Cache calls up to 9% above it | In two runs of four |
| Fall of the cache hit ratio | 2 points | 0 | Yes |
| Baseline p99, cache calls | 2 ms | 1.3 to 1.8 ms, and 2.5 for reads through the cache; up to 7.5 on the second machine | Cache-only calls, on a quiet host |
| Baseline p99, durable writes | 15 ms | 6.3 to 7.9 ms; up to 17 on the second machine | On a quiet host |
| Rate, `conversion-rate` | 1,000,000 rows/s | 1,114,000 to 1,161,000 | Yes |
| Cost, `conversion-rate` | 40,000 rows per CPU second | 53,000 to 54,400 | Yes |
| Switch delay, `barrier-latency` | p99 250 ms | 144 to 211 ms | Yes |
| Switch delay, 20,000 sessions | p99 2 s | With 19,700, at most 1.2 to 3.8 s | In two runs |
| Confirm round, 2,100 sessions | 4 times faster than etcd | 11.7 times | Yes |
| Rollback, `rollback-time` | 5 s | 4.3 to 8.0 s, with p99 above its limit | The time, in one run |
| Cache writes, `cache-peak` | 250,000/s through a change | Sustained, with every p99 within its limit | Yes |
| Cost of the checks | 3% | At most 2.0% | Yes |
| Longest request, node killed | Table and queue 1 s, cache 50 ms | 254 to 315 ms, 23 to 27 ms | Yes |
| Longest request, node paused | The same | 520 to 590 ms, 28 to 37 ms | Yes |
| [A table node](../docs/testing/module-benchmarks.md#footprint) | 1 core, 2 GiB | Under 0.5 GiB at 1 and 10 million rows | Yes |
| An idle client | 4 threads, 32 MiB | 3 threads, 21 MiB | Yes |

## Conversion under load

`marketplace` converts 40 million records under 130,000 operations a second: 30 million rows, 5 million messages and 5 million cache entries.
**No run kept every p99 within its limit, so none counts as a result under the target's conditions.**

### Default budget

These runs had a quiet host, and did not read the data afterwards. Seed 2's commit takes a higher latency baseline for the budget.

| Seed | Commit | Switch delay | Upgrade | Records/s | Share of the disk roofline |
|---|---|---|---|---|---|
| 1 | a6d5c90 | 0.24 s | 203 s | 199,000 | 15% |
| 2 | 2802e2c | 0.24 s | 160 s | 253,000 | 19% |
| 3 | a6d5c90 | 0.27 s | 166 s | 244,000 | 19% |

p99 by seed, in ms, in bold if above its limit. A busy node delays writes by up to 4 ms to commit them together, which is part of the baseline.

| Operation | Before | Rollout | Migrating | After |
|---|---|---|---|---|
| Cache read | 1.3, 1.4, 1.3 | 1.9, 2.3, **2.4** | 1.6, 2.3, 1.7 | 1.3, 1.5, 1.3 |
| Cache write | 1.7, 1.8, 1.7 | 2.2, 2.6, 2.7 | 1.9, 2.8, 2.1 | 1.7, 1.8, 1.7 |
| Read through the cache | 2.5, 2.5, 2.5 | 2.9, 3.2, 3.3 | 2.7, 3.3, 2.8 | 2.3, 2.5, 2.3 |
| Table write | 7.3, 7.5, 7.3 | 8.3, 8.6, 8.8 | 8.6, **9.3**, 8.1 | 7.2, 7.6, 7.2 |
| Enqueue | 6.3, 6.5, 6.3 | 7.2, 7.5, 7.5 | **7.8**, **8.0**, 7.4 | 6.1, 6.6, 6.1 |
| Message handler | 7.8, 7.9, 7.8 | 8.7, 9.3, 8.9 | **9.4**, **10.2**, 9.0 | 7.7, 8.2, 7.7 |

The rollouts of seeds 1 and 3 include a cache pause of 0.1 to 0.2 s, whose cause 411d592 removes.

**On a busy host, the default budget is much slower.** On the second machine, 53832a0 took 340 s, or 9% of the roofline, and read all data back. For the first two minutes it converted 5,000 to 37,000 rows/s.
Its baseline p99 was 6.4 ms for cache reads and 16.6 ms for table writes. Every p99 was within its limit while migrating; in the rollout, those of cache calls were up to 9% above it.
`baseline` converted about 20,000 records a second on a busy host, and was stopped after 450 s.

### Against `baseline`

These runs alternated on the second machine, both with `minBackfillConcurrency: 2` under `topology`. Seeds 1 and 2 ran 2802e2c, and seed 3 ran 411d592.
Only the last of these read the data afterwards.

| | `baseline` | Current | Ratio of the medians |
|---|---|---|---|
| Upgrade, s | 137 to 138 | 128 to 134 | 1.04 |
| Share of the disk roofline, for 40 million records | 22% | 23 to 24% | |
| Switch delay, s | 0.71 to 1.09 | 0.32 to 0.47 | 2.2 |
| Table write p99 before, ms | 18 to 31 | 8.3 to 13 | 1.8 |
| The same in the rollout | 938 to 3,621 | 950 and 1,081; 16 on 411d592 | 2.0 |
| The same while migrating | 2,245 to 4,620 | 29 to 34 | 150 |
| Cache read p99 while migrating, ms | 2,163 to 4,555 | 25 to 32 | 170 |
| Fall of the hit ratio, points | 20 to 23 | 0 | |

That host's slow memory inflates the latencies, especially those of `baseline`, whose heaps grow during the run. In one run on a quieter host, it took
133 s with a table write p99 of 1,097 ms.

### Limits

The p99 limit bounds the rate, not the throughput. With a fixed budget, the cluster converted 522,000 records/s at a table write p99 of 12.6 ms, and
about 250,000 at the limit of 8.9 ms. [The journal](foreground-interference.md) has the experiments.

- Conversions and writes share each shard's log and event loop. A batch adds about 1.1 ms to its entry, and the headroom is 1.5 ms.
- All nodes share one disk, and 40% of the time some node is flushing at 350,000 records/s.
- The cluster uses 19 to 22 of the cores, of which the foreground alone takes 14.

| Share of a table node's CPU samples, at 240,000 records/s on the second machine | |
|---|---|
| Applying foreground writes and conversions | 29% |
| Scanning, packing and compressing batches | 13% |
| Foreground reads | 13% |
| Writing and syncing the log | 6% |
| Flushes and compactions | 7% |
| I/O threads | 16% |

## Conversion without load

`conversion-rate` converts 30 million rows. The [estimated roofline](table-layout.md) is 10 us of CPU a row,
and 1.3 million rows/s for the disk. The runs alternated on the second machine, and only the last one of 53832a0 read the data afterwards.

| Commit | Rows/s: median (range) | Rows per CPU second | Share of the disk roofline | Share of the CPU roofline |
|---|---|---|---|---|
| `baseline` | 721,000 (718,000 to 750,000) | 50,800 to 53,900 | 55 to 58% | 51 to 54% |
| 53832a0 | 1,134,000 (1,114,000 to 1,161,000) | 53,000 to 54,400 | 86 to 89% | 53 to 54% |

The ratio of the medians is 1.57. [The journal](flush-backlog.md) has the alternatives.

The variants are short, and start on cold JVMs, whose compiler takes 35 to 45% of the CPU time. They ran on 5d07672, and do not exist on `baseline`.
[The journal](direct-json.md) has their profiles and rooflines.

| Scenario | Records | Time, s | CPU a record, us | Share of the CPU roofline |
|---|---|---|---|---|
| `conversion-lossy` | 6 million | 5.6 to 7.7 | 24 to 30 | 27 to 34% |
| `conversion-protobuf` | 6 million | 3.9 to 4.4 | 15 to 18 | 28 to 32% |
| `conversion-large-records` | 30,000 of 64 KiB | 3.9 to 4.3 | 2,900 to 3,200 | 54 to 60% |
| `conversion-backlog` | 1.5 million messages | 2.0 to 2.2 | 33 | 21% |

## Barrier

`barrier-latency` makes 100 changes with 2,100 sessions, of which 50 join and leave each second. The runs alternated, on the second machine.
The median p99 of `baseline` is 1.6 times as long.

| Switch delay, ms | Median | p99 | Maximum |
|---|---|---|---|
| `baseline`, 2,100 sessions | 109 to 119 | 240 to 375 | 547 to 705 |
| 47f0686, 2,100 sessions | 59 to 66 | 144 to 211 | 207 to 239 |
| 7e082b3 and a8de733, 19,700 sessions | 393 to 419 | | 1,190 to 3,848 |

`barrier-latency-19700` has the most sessions that a limit of 20,000 open files allows. It makes 30 changes, so its p99 is its maximum, which in each
run was the first change, on cold code. The slowest run had a busy host. [The journal](leader-connections.md) has the leader's costs.

One confirm round with 2,100 sessions has a median of 16.3 to 17.3 ms (8103b73), and the same round on etcd 3.4.23 one of
202.1 to 202.4 ms, over three alternating runs of 30 rounds. etcd's constant time suggests a timer; against its best
median on another machine, 112 ms, the ratio is 6.5. The commands are in
[the journal](coordinator-barrier.md).

## Rollback

`rollback-time` converts back about 305,000 scattered rows of 30 million, and the cache entries and messages written since the switch,
under 5,000 table writes a second. The runs alternated on the second machine. `baseline` had `minBackfillConcurrency: 3`, and 26740dc the default budget.
Only seed 2 of 26740dc read the data afterwards.

| By seed | `baseline` | 26740dc | Ratio of the medians |
|---|---|---|---|
| Rollback time, s | 7.3, 6.2, 7.2 | 4.3, 8.0, 5.2 | 1.4 |
| Share of the disk roofline, which is 0.3 s | 4 to 5% | 4 to 7% | |
| Table write p99 before, ms | 42, 217, 53 | 7.3, 17, 14 | 3.7 |
| The same in the worse of the rollback's two phases | 807, 352, 676 | 15, 38, 27 | 25 |
| CPU time that the host took from the whole run, s | 85, 60, 76 | 41, 206, 251 | |

**The target of 5 s is met only on a quiet host, and p99 doubles meanwhile.** The shards' loops are the limit: each replica stores every scattered row under its own key, between the
foreground's writes. [The journal](short-rollback.md) has the profile.

## Cache peak

`cache-peak` upgrades 5 million entries under 250,000 writes a second, 2.4 times as fast as `baseline`. The runs alternated: two pairs
on a quiet host, and one on the second machine, where the ratio was 1.5. `baseline` had `minBackfillConcurrency: 2`. Only the first run of 2381b4b read the data afterwards.

| Commit | Upgrade, s | Write p99, ms: before | Rollout | Migrating | After | Hit ratio drop |
|---|---|---|---|---|---|---|
| `baseline` | 30.5 to 31.4 | 7.9 to 8.0 | 16 to 17 | 268 to 289 | 13 to 14 | 8 to 10 points |
| 2381b4b | 12.4 to 14.0 | 1.67 to 1.89 | 1.78 to 1.91 | 2.00 to 2.17 | 1.67 to 1.74 | 0 |
| `baseline`, second machine | 21.1 | 2,441 | 272 | 446 | 13 | 0 |
| 411d592, second machine | 13.9 | 1.94 | 2.08 | 2.22 | 1.90 | 0 |

Every p99 of 2381b4b and 411d592, also of reads, was within its limit. One earlier run on a busier host had an unexplained p99 of 315 ms in the rollout.
[The journal](cache-peak.md) has it, and the profile.

With 20,000 cached reads of one row a second, a write of that row causes no table read, or 2.2 to 4.0 if the cache entry is derived from the row
(three simultaneous runs of a9deb37 on the second machine: `io.phasegate.cli.HotRowBenchmark DIRECTORY`, in the tests of `cli`).

## Cost of the checks

`io.phasegate.cli.CheckCostBenchmark DIRECTORY 80`, in the tests of `cli`, alternates between stores with and without the version and
fence checks. The loss of throughput on 3f03a0b, in percent:

| | Cache write | Cache read | Table write | Table read | Enqueue |
|---|---|---|---|---|---|
| Range | -1.4 to -0.6 | -0.6 to 1.3 | -0.2 to 0.7 | 0.3 to 1.9 | -1.4 to 2.0 |
| Mean, with its 95% interval | -0.9 ± 1.8 | 0.4 ± 1.8 | 0.3 ± 1.1 | 1.0 ± 1.0 | 0.4 ± 1.9 |

## Faults and overload

`node-faults-at-peak` has `marketplace`'s traffic and no change. It hits one table node, one queue node and one cache node at
once. Longest request on 53832a0, on the second machine, in ms. The scenario does not exist on `baseline`.

| Fault | Table write | Enqueue | Message handler | Read through the cache | Cache read | Cache write |
|---|---|---|---|---|---|---|
| SIGKILL | 190 to 272 | 110 to 188 | 254 to 315 | 179 to 229 | 23 to 27 | 18 to 27 |
| SIGSTOP for 5 s | 440 to 557 | 508 to 590 | 516 to 565 | 485 to 524 | 26 to 37 | 25 to 31 |

A read through the cache waits for the table on a miss. A cache call on which two replicas disagree waits up to 20 ms for the third.
With core 31 in use, a pause delayed cache calls by 67 to 100 ms (a8de733). That was not profiled, so the core may not be the cause.

In `overload` (74dad47), the table completed about a tenth of the writes offered. The other 5.2 million were refused with `OVERLOADED`,
the nodes stayed within their memory limit, and a change of three formats took 26 s. On 26740dc and the second machine, the scenario passed with a change of 39 s.

**`stale-sender` fails its own limit.** A stale process that sends without a rate limit raised the others' p99 1.9 to 2.3 times (26740dc, two runs partly profiled), against a limit of 1.2.
None of its writes was accepted. In the profiled runs, the excess came in the first 4 s, when the JIT compiler took 20 to 32% of each node's CPU time and 79% of the stale process's, on the same machine.
Later floods left the cache write p99 at 1.3 to 1.8 ms. [The journal](backpressure.md#the-first-flood) has the profile.

In `cache-overload`, at 13 times the cache nodes' capacity, a switch took 1.4 to 2.3 s by format, against a limit of 5 s. On 7 saturated cores it took 7.5 s, and requests timed out.

## PostgreSQL

PostgreSQL 15 on the same hardware, **shared with other work**. The programs are `ConversionBenchmark DIRECTORY 500000` and
`FenceBenchmark DIRECTORY`, in the package `io.phasegate.postgres` of the adapter's tests. Each makes three alternating runs.

Conversion of 500,000 `jsonb` rows of 250 bytes, with no foreground traffic, at a load average of 21 to 27:

| Method | Rows/s: median (range) | The adapter's ratio | Target |
|---|---|---|---|
| The adapter, 8 connections | 182,000 (137,000 to 213,000) | | |
| Tuned SQL: 8 key ranges, one `UPDATE` per 1,000 rows | 214,000 (208,000 to 218,000) | 0.85 | 1.5, missed |
| A reimplementation of pgroll's method: one connection, triggers | 53,000 (50,000 to 54,000) | 3.4 | 8, missed |

The adapter and tuned SQL both cost the server 20 to 22 us a row, since each writes a new tuple and index entry. The
adapter's time also includes `baseline`, `enforce` and the scan that proves zero.

The fence, with 8 writers of single rows, at a load average of 73 to 105:

| Writes/s: median (range) | No fence | Fence | Cost |
|---|---|---|---|
| Synchronous commit | 3,494 (2,455 to 3,938) | 2,965 (1,670 to 4,609) | 15%, within the noise |
| Asynchronous commit | 46,066 (45,201 to 53,221) | 28,909 (20,097 to 30,635) | 37% |

## Scaling

One run each of `scenarios/hosts/scale-*.yaml`, with [relays](../docs/reference/relays.md) and mutual TLS, on virtual machines with one
core and 4 GiB (coordinators: 2 to 8 cores) in three zones, with a round trip of 2 ms. **The network was tunnelled, which took a quarter
or more of each busy core, and processors vary by a factor of two to three.** Records have a median of 140 bytes. Most of each latency is
the relays' `batchInterval` of 20 ms (30 ms on 1,000 machines), so the p99 limit allows 20 to 40 ms more.

**Only the 105-machine run passed its checks and met the latency limit. The 1,000-machine run failed and has not been repeated, so the
targets of 6.7 million rows/s and 80% efficiency are not met.** The other three runs are of earlier code and of a harder timeline, which
removed the backfill's budget after 40 s.

| Measured | 105 machines | 35 machines | 104 machines | 1,000 machines |
|---|---|---|---|---|
| Commit | 58447cb | About 2a2073b | About 2a2073b | 450300c |
| Operations, in millions; violations | 17; none | 3.1; none | 18; **P8: 116,173** | 291; **P8: 1,076,980** |
| Backfill | Adaptive | Unthrottled | Unthrottled | Unthrottled |
| Table cores; relays; web and worker JVMs | 36; 12; 210 | 9; 6; 56 | 36; 12; 210 | 360; 144; 2,100 |
| Rows; queued messages; cache entries, in millions | 200; 3; 0.6 | 50; 0.8; 0.16 | 200; 3; 0.6 | 4,000; 30; 6 |
| Cache writes/s | 25,000 | 6,667 | 25,000 | 250,000 |
| Conversion time | 306 s | 194 s | 282 s | 468 s |
| Its share for the last 2% of the rows | 15% | | 30% | 24% |
| Rows/s | 654,000 | 258,000 | 710,000 | 8,550,000 |
| The same per table core, against 35 machines | 63% | 100% | 69% | 83% |
| Switch delay (target 1 s) | 0.80 s | 0.99 s | 1.7 s | 11.2 s |
| Table write p99: baseline, migrating | 213, 220 ms | 177, 276 ms | 210, 336 ms | 334, 623 ms |
| Cache write p99: baseline, migrating | 193, 184 ms | 226, 224 ms | 232, 240 ms | 350, 786 ms |
| Busiest table machine while converting: CPU, memory | 81%, 1.2 GiB | 98%, 1.0 GiB | 99%, 1.4 GiB | 98%, 1.1 GiB |
| Busiest cache machine | 20%, 0.8 GiB | 16%, 0.6 GiB | 31%, 0.7 GiB | 61%, 0.9 GiB |
| Busiest relay | 55%, 0.7 GiB | 26%, 0.7 GiB | 55%, 0.7 GiB | 58%, 0.7 GiB |
| Busiest application machine | 67%, 1.2 GiB | 49%, 1.2 GiB | 67%, 1.2 GiB | 82%, 1.2 GiB |
| Busiest coordinator machine | 32% of 2 cores, 0.8 GiB | 30% of 2, 0.8 GiB | 21% of 2, 0.8 GiB | 40% of 8, 1.4 GiB |
| Stale writes accepted; length of the pause | 0 of 16,543; 11 min | 0 of 10,028; 8 min | 0 of 16,348; 12 min | Not reached |
| Report | [JSON](reports/scale-105.json) | [JSON](reports/scale-30.json) | [JSON](reports/scale-100.json) | [JSON](reports/scale-1000-failed.json) |

![Conversion rate by the number of table cores](reports/scaling.svg)

On 105 machines, the highest p99 was the message handlers', at 1.14 times its baseline. A second change followed, through a zone
partition, five killed processes, three machines that lost power and a coordinator failover. The 104-machine run had the same nodes,
load and faults, and its errors came in that part. The final read covers every row that the traffic wrote and one in 1,000 of the others; the queue is not drained.

**The 1,000-machine run did not finish, and its data was not read back.** After the partition, one zone did not reach the coordinator
leader's machine again, for an unknown reason. That zone has 1,055,350 of the errors, probably inflated by a harness bug. Most sampled errors of
the other zones came from 60 cache nodes that were saturated after the switch; the scenario now has 90. That run put its table nodes on the fastest
machines and had twice the rows per core, which favours its efficiency. [The journal](scaling.md) has each cause and fix.

**Extrapolated, not measured:** the plot's dashed line. At the 105-machine run's rate per core, 360 table cores would convert 6.5 million rows/s.
A 2 TB cache was not run; 60 cache nodes have room for about 27 GiB in three copies.

On 12 machines (58447cb), `machine-faults.yaml` ran an upgrade and a rollback through two zone partitions, power loss on three machines,
a replaced machine, a slow disk and clocks moved by up to an hour:
[1,118,085 operations, with no violation](reports/machine-faults.json).

## Not measured

- `marketplace` with a change whose converters are not declared lossless, or with the default JVM options.
