# `marketplace` with default settings

The scenario no longer has tuned JVM options or converters declared lossless. Neither run below meets the p99 limit.

## One machine, an eighth of the data

Three alternating runs each on 32 idle cores, with a timeout of 120 s for the backfill. Two runs of 63299fd and one of dc71e2e were stopped before their reports.

| | dc71e2e | 63299fd, before staging and the later budget changes |
|---|---|---|
| Upgrade | 64 s once; not finished twice | Never finished; 7,500 records/s |
| Web processes | 4.6 cores | 7.5 cores |
| Violations | 0 | 9,228 in the one report. See [cache-write-retries.md](cache-write-retries.md) |

The foreground is slower after the switch whatever the backfill does, so the budget stayed near its minimum. [application-threads.md](application-threads.md) and
[budget-controls.md](budget-controls.md) have the changes that followed. This comparison was not repeated after them.

## 16 machines, full size

One run with staging: three coordinators (2 cores), three table nodes (8), three queue and three cache nodes (4), three web machines (8) and a converter (8), with a round trip of 2 ms.
It had 83 million operations, no violation and no error, and read all data back.

- The budget converted 26,000 to 73,000 rows/s, limited by the cache's p99, which the table's backfill hardly affects. It needs a budget for each node.
- After 95 s the change was unthrottled, so that the run would finish. The table then converted 220,000 to 450,000 rows/s, and the upgrade took 219 s in all.
- Every operation of the web processes had a p99 of 1.6 to 1.8 s in the rollout, when all three were new JVMs. That was not profiled.
- Each machine owns a slice of the keys, so few cache writes of two builds contend. A run on one machine of 8 cores, with a fifth of the cache writes, covered that: 8 million operations and no violation.
