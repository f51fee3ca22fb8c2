# Where the time of `marketplace` goes

## Question

Release 0.3.0 has never finished `marketplace` at full size: a run takes longer than any quiet machine was available for. How long does it take on one
undisturbed 32-core machine, which shards end last, and do the nodes compute or wait meanwhile?

## Release 0.3.0, at half of the data

**This is half of the data (20 million records) with all of the traffic, not the full size.** The machine had 32 AMD EPYC cores, 62 GiB and 24 GB of free disk.
The full data took 17 GB before any staging, so that run was stopped. This is one run, seed 20270110, with default settings and 4 to 9% steal time, so it
is a breakdown and no speed claim. It had no violation and no error, its checksums matched, and it failed the p99 limit ([report](reports/marketplace-half-0.3.0.json)).

The build also logged each shard's remaining records once a second. Thread times are from `/proc/PID/task/*/schedstat`, the disk's from `/proc/diskstats`.
All nodes share one machine, so "machines" below are shards for the finishing times, and kinds of process for the shares.

| | Result |
|---|---|
| Upgrade time | **544 s:** switch 2.1, conversion 541.7, contract 0.2 |
| Limit | **8 s** beside today's traffic. At 4.9 us a row, 5.3 a message and 6 a cache entry, 15, 2.5 and 3.2 million of them take 106 CPU seconds, and the baseline leaves 13.6 cores idle. With traffic at its floor of 7 cores the disk is the limit: 106 bytes for each of three replicas at 1.2 GB/s take **5 s** |
| Table, 6 shards: half, 90%, last | 535, 539, 539 s after the switch |
| Queue, 3 shards | 76, 77, 77 s |
| Cache-only entries, 3 shards | 92, 92, 92 s |
| Table-backed entries, 3 shards | 65, 65, 65 s |
| Long tail | At most 5 s within a store. Between stores, the table runs alone for 447 s |
| Why the table was last | It has the most records, and **converted them twice.** At 289 s, with 92% staged, the free disk fell below 8 GiB. All six shards discarded their copies, and converted every row again in place. Without that it would have ended at about 315 s |
| Cache read, median and p99, ms | Baseline 1.0, 4.3; rollout 2.1, 106; migrating 1.7, 11.2; afterwards 1.1, 5.7 |
| Cache write | 1.7, 6.5; 4.4, 182; 2.8, 18.3; 1.8, 8.8 |
| Table write | 5.6, 11.2; 9.5, 126; 9.9, 31.2; 5.8, 15.5 |

Mean cores in the first 500 s after the switch, and in parentheses in the baseline. Sending is the time of the I/O threads, on which the cache also runs its commands.

| Processes | Computing | Sending | Runnable, waiting for a core |
|---|---|---|---|
| Backfill worker, 12 threads | **0.43** (0) | 0.01 | 0.08 |
| Table | 4.63 (3.51) | 1.36 (1.35) | 1.19 (0.31) |
| Queue | 1.59 (1.36) | 0.54 (0.53) | 0.54 (0.15) |
| Cache | 0.17 (0.15) | 3.69 (3.97) | 0.95 (0.28) |
| Coordinator | 0.23 (0.18) | 0.23 (0.22) | 0.15 (0.04) |
| Applications | 3.40 (3.15) | 3.26 (3.41) | 1.85 (0.53) |
| Machine | Idle 9.7 (13.6), stolen 2.9 (1.3), waiting for the disk 0.8 (0.7) | Loopback 228 MB/s (171) | Disk: 68 MB/s (37), 4,000 flushes/s (4,500), busy 77% (68%) |

## What it shows

- **The conversion waits, and it waits for its budget.** The worker's threads ran for 4% of their time, with ten cores idle. A table shard's mean budget was 0.42 batches of a possible 8.
  Of the 500 s, 99 were the harness's paired stops and 15 were long stops. So the first change is to coordination, not to the cost of a record.
- **There is no tail within a store.** Spreading work between shards gains nothing here.
- **The budget was low and still missed the limit.** Paired p99 of cache writes was 18.3 against 12.5 ms, at under 2 extra cores. Run-queue wait rose almost fourfold while a
  third of the machine was idle, and steal time doubled, so the two were not separated.
- **The traffic alone keeps the disk busy for two thirds of the time,** with 4,500 flushes a second for 5,700 durable writes. The roofline counts only bytes.
- **Discarding a nearly complete copy is the worst reaction to a filling disk.** The rest needed about 0.4 GB of the 8 GiB that were free. Deciding before the first batch, or keeping the staged ranges
  and converting only the others in place, would have saved 225 s. Neither has been tried.
- **The 79 s of rollout staged almost nothing,** because the dedicated worker is replaced last.

## 0f7a330fa, at half of the data

The same kind of machine and the same size, after the new controller, stored pages and the sequencer. The full size still does not fit its disk. One run, seed 20270111, default settings, no paired stops, and 1 to 2% steal time, so
it is a breakdown and no speed claim. It had no violation and no error, its checksums matched, and it failed the p99 limit ([report](reports/marketplace-half-0f7a330f.json)).

The controller's trace gives the remaining records of each store, not of each shard, so the times are those at which half, 90% and all of a store's records were converted.

| | Result |
|---|---|
| Upgrade time | **87 s:** switch 0.6, conversion 85.9, contract 0.8 |
| Limit | **8 s,** counted as above: 106 CPU seconds on the 13.7 idle cores |
| Table: half, 90%, last | 42, 80, 85 s after the switch |
| Queue | 38, 76, 84 s |
| Cache | 40, 79, 83 s |
| Long tail | None: the last tenth took 5 to 10% of the time, and the stores ended together |
| Cache read, median and p99, ms | Baseline 0.9, 3.1; redeployment 1.1, 4.3; rollout 1.4, 8.8; migrating 1.1, 5.0; afterwards 0.9, 18.8 |
| Cache write | 1.7, 4.5; 1.9, 6.2; 2.4, 13.5; 1.8, 7.2; 1.6, 34.6 |
| Table write | 6.0, 12.2; 6.3, 13.1; 7.0, 18.4; 6.2, 13.8; 6.0, 28.7 |

Mean cores while migrating, and in parentheses in the baseline. The last two columns are from 20 s near the start of the conversion, and omit pools of under 0.05 cores.

| Processes | All threads | Of that, sending | Runnable, waiting for a core |
|---|---|---|---|
| Backfill worker | **1.9** (0) | Under 0.05 | 1.9 |
| Table | 5.4 (4.8) | 1.5 | 0.5 |
| Queue | 2.0 (1.7) | 0.6 | 0.2 |
| Cache | 4.6 (4.2) | 4.2 | 0.5 |
| Coordinator | 0.3 (0.3) | 0.1 | 0.1 |
| Applications | 7.3 (7.3) | 3.1 | 0.8 |
| Machine | Idle about 10 | | Disk: 93 MB/s, 3,100 flushes/s, busy 30% |

- **The conversion still waits for its budget,** which the clients' latency limited in 70 of 84 seconds. The table's mean budget was 1.1 of 8.
- **The margin is the limit.** Three more busy cores raised the cache read p99 from 3.1 to 5.0 ms, against a limit of 4.1. The controller permits too much here, so a valid run would be slower.
- A record cost about 13 us over all processes, against a roofline of 5.
- The worst p99 is now in the 12 s after the contract, which hold its last steps.

## b590dafe, at full size

The first valid run, on 32 cores with default settings. The two runs beside it took 166 and 129 s, and exceeded the p99 limit in the rollout ([main number](main-number.md)). The times of each store are again those of its records.

| | Result |
|---|---|
| Upgrade time | **116 s:** switch 0.8, conversion 114.9, contract 0.6 |
| Limit | **14 s,** counted as above: 212 CPU seconds on the 15.3 idle cores |
| Table: half, 90%, last | 56, 102, 114 s after the switch |
| Queue | 54, 101, 112 s |
| Cache | 56, 102, 112 s |
| Long tail | None: the last tenth took a tenth of the time, and the stores ended together |
| Cache read p99, ms | Baseline 3.3; redeployment 4.3; rollout 3.8; migrating 3.8; afterwards 3.7. The median was about 0.8 in the preceding runs |
| Cache write | 4.4; 5.8; 5.2; 5.4; 4.8 |
| Table write | 10.1; 12.1; 12.1; 11.5; 10.8 |
| Cores while migrating | 21.7 of 32, against 16.7 in the baseline: web 6.3, table 5.2, cache 4.7, converter 2.6, queue 1.8, workers 0.7, coordinator 0.3. Sending and disk time were not separated in this run |

- **The conversion waits for its budget, with ten cores idle.** The budget is right: cache writes ended at their limit of 5.4 ms. What stands in the way is the harm of each record, which must fall by more than a third for 75 s.
- A record cost 14 us over all processes, against a roofline of 5.
- [The ladder](scale-ladder.md) has the tables for 27 and 250 machines. On 250 there is a tail: the last 2% of the rows took about a quarter of the time after the switch, in both runs.

## The harm of a rate

86b2593d at half of the data, on 32 cores with 0.6 stolen. A fixed budget alternated between 0.02 and 2 every 1.6 s, in one run. Latencies are the median p99 of about 90 windows of 200 ms.

| Records/s | Busy cores | Waiting for a core | Cache read, ms | Cache write | Table write |
|---|---|---|---|---|---|
| 4,000 | 16.4 | 0.5 | 2.2 | 3.2 | 8.4 |
| 676,000 | 22.9 | 12.1, the converters included | 4.2 | 5.8 | 11.3 |

Cache writes reach their margin of 1 ms at about 260,000 records/s by that line, and later if the harm is convex. 75 s needs 550,000.

| Threads | Additional cores at 676,000 records/s | Of that |
|---|---|---|
| Converters, their I/O and collector | 3.5 | Under the idle policy: 3.05 |
| Table: attachments | 0.7 | **Half is the kernel's allocation of new pages for the page cache,** which this kernel does not preempt |
| Table: shard loops | 0.24 | Applying the batches: about 0.1 |
| Table: scans and bulk I/O | 0.56 | |
| Cache and queue | 1.0 | |

Request threads waited over 0.7 ms for 590 ms a second, against 80 without the conversion. They waited behind the table's Raft and attachment threads for 30% of that, behind other request threads for about half, and behind the converters for 2%.
So most of the harm is that a woken thread finds no idle core, which any CPU time causes alike. Wrong guess: the 1.2 ms for which a batch occupies a shard's loop; that is under 2% of the conversion's CPU time.
Direct I/O would save the allocation, but every page would be cold after the contract. It was not tried.

## ab030ac1, at full size

The two valid runs of [three](main-number.md#ab030ac1-against-86b2593d-alternating), on 32 cores with default settings. The times of each format are interpolated from its remaining records, which the status gave every 5 s.

| | Seed 48201 | Seed 48203 |
|---|---|---|
| Upgrade time | **168 s:** switch 0.9, conversion 166.5, contract 0.7 | **172 s:** 0.7, 170.5, 0.6 |
| Limit, counted as above | **14 s:** 212 CPU seconds on 15.6 idle cores | **14 s** |
| Table: half, 90%, last | 71, 143, 166 s after the switch | 111, 160, 170 s |
| Queue | 68, 138, 164 s | 111, 158, 169 s |
| Cache-only entries | 86, 147, 165 s | 124, 162, 169 s |
| Long tail | 23 s. The stores ended together, and the table's rate was as low as in the preceding minute | None |
| Table rows/s, in each 10 s | 105,000 to 313,000 | 82,000 to 348,000 |
| Cache read while migrating: median, p99 | 0.8, 3.7 ms; baseline 0.8, 3.3 | 0.8, 3.6; 0.7, 3.2 |
| Cache write | 1.3, 5.1; 1.2, 4.6 | 1.2, 5.0; 1.2, 4.3 |
| Table write | 5.2, 10.8; 5.1, 10.0 | 5.2, 10.6; 5.1, 9.7 |
| Busy cores; in the baseline | 19.7; 16.4 | 19.3; 16.3 |
| Of those: web, table, cache, converter, queue | 6.3, 4.9, 4.4, 1.6, 1.6 | 6.2, 4.8, 4.3, 1.6, 1.6 |

Sending and disk time were not measured in these runs. In a traced run of 86b2593d at half of the data and the same rate, the I/O threads took 9.5 of 20.5 busy cores, of which 3.7 also run the cache's commands. The converter threads ran for 1.3 cores, and waited for 2.7.

**What stands in the way:**

- **The conversion waits for its budget, with 12 cores idle.** It adds 3 cores, or 13 us for each record.
- The budget uses about half of the p99's margin, and its rate varies three- to fourfold within a run on a quiet host. The third run converted 390,000 records/s at a cache write p99 of 5.4 ms, which is about the limit of the two above. So a better controller might reach 100 to 110 s.
- Beyond that, the harm of a rate must fall by about a third. It follows the machine's total CPU time, of which the traffic is over four fifths.
