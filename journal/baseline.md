# The baseline

The tag `baseline` is commit 977a546, the first on which `marketplace` completed at full size. It already has the changes
of thread-wakeups.md, without which an idle machine did not sustain the foreground load. `marketplace`, `conversion-rate`,
`barrier-latency`, `cache-peak` and `rollback-time` all passed on it; docs/benchmarks.md has the figures. The runs
overrode `topology.minBackfillConcurrency`: 2 for `marketplace` and `cache-peak`, and 3 for `rollback-time`.

## Earlier attempts

These runs shared the 32 cores with other work, at load averages of 50 to 280, and each ran once.

| Scenario | Commit | Result |
|---|---|---|
| `conversion-rate` | a73e5a7 | Passed. 30 million rows in 93.1 s: 322,000 rows/s, and 58,500 rows per CPU second |
| `barrier-latency` | before 9a0efab | Passed. Switch delay over 100 changes: median 227 ms, p99 677 ms |
| `marketplace`, full data, 20% of the load | 7c9c910 | **Not completed.** Stopped during the backfill, which ran at 8,000 records/s. No application had logged an error; the history was not checked |
| `small/marketplace` | 7c9c910 | Passed |
| `cache-peak`, 250,000 writes/s | a73e5a7 | **Not completed.** The load generators fell more than 5 s behind |
| `cache-peak`, 50,000 writes/s | 7c9c910 | **Not completed.** Write p99 was 1.3 s before the change, and the backfill ran at 10,000 records/s |

## What stopped the runs

- **The budget stays at its minimum.** In `marketplace`, one of the operation types was above its limit in almost
  every window, while the converter used 0.1 core. The budget does not measure its baseline again during a backfill,
  so it cannot tell its own effect from other load.
- **Cache nodes used 10 cores** for 50,000 writes and 10,000 reads a second. In one sample of one node, ZGC's
  workers used about 1.8 cores, on 5 million entries.
- **Table nodes used 6 cores** for 1,000 writes a second and the misses of 10,000 cached reads. Not profiled.
