# The first runs of release-week

All runs shared 32 cores with other builds and tests, so no latency below describes the product.

| Stores | Load average | Result | `revertMillis` |
|---|---|---|---|
| Built-in, before job types | 28 to 35 | P2: 4 | 315 to 936 |
| Built-in | 6 to 104 | P2: 3. P8: 1,951; every process, the runner included, stalled for 40 s | 394 to 550 |
| Built-in, with the fix of cache write retries | 65 to 96 | No violation in 2.9 million operations | 253 to 1,994; 7 of 13 above 1 s, while the baseline p99 of a cache read was 0.6 s |
| PostgreSQL and Redis | 63 to 89 | P2: 91, P8: 282, and a timeout of the cache's backfill at 400 records/s. The baseline p99 of a cache read was 6 s | 574 to 1,830 |

## A cache value that returned

In each P2 on the built-in stores that was examined, a slow `set` of a hot key was read before and after a later `set`. Two builds contended
for the key, one replica applied the first attempt, and the retry overwrote the later value. A simulation with 30% of messages
reordered gave 35 to 147 such reads in each of ten runs of 4,000 with two writer versions, and none with one. A revert window makes
mixed writer versions last longer than any other scenario does.

The Redis run also had misses of acknowledged entries. They were not analysed; a reader waits only 20 ms for a third replica.

## The small variant

Its first version had a window of 25 s, which a slow machine could exceed before the revert. It now reverts within a window of a day and
ends that with `promote`. The second change has a window of 1 s and no revert.

## What the window costs

One run of `revert-window`, 45 s of each, at a load average of 35 to 87.

| | Old build | New build in its window |
|---|---|---|
| Cores: web processes; table; all | 0.90; 1.80; 4.9 | 1.06; 1.94; 5.0 |
| p99 of a cache read; a table write | 15 ms; 41 ms | 21 ms; 63 ms |
| Mean bytes of a written listing; order (lossy, with a new field) | 270; 276 | 347; 318 |
| The same for the lossless change | 266; 262 | 266; 262 |

The cache reads are of a format that the release does not change, so their rise shows the machine's drift. p99 needs a quiet machine.

## Runs on separate virtual machines

| Scenario | Cores | Result |
|---|---|---|
| `release-week`, before pages left the log | 32 | Passed; reverts took 289 to 576 ms |
| `release-week-postgres` on eb4cd57, beside `postgres-redis`, which passed | 32 | No violation, but a timeout. The p99 of enqueues held the Redis sweep at 400 entries/s |
| `postgres-redis` on 6ecb6de | 8 | No violation, but the rollback's sweep timed out at 100 to 1,000 entries/s. Status blamed table and cache operations in turn |
| Both, once a sweep followed only cache operations | 32 | Passed; reverts took 273 to 709 ms. The run on 8 cores was not repeated |
| `old-backlog` on 6ecb6de | 8 | Stopped with no report after 17 minutes, with 13 million messages left at 11,000 to 23,000 a second |

The manual described `isVersionLive` before any code had it. No test compiles that page's examples.
