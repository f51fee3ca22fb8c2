# The cost of the fixes after 0.2.0

Each `bug-*.md` names its own cost. These are the measured ones.

## The built-in stores

4c93bd3d and 1aa370c1 ran alternately, three times each, on an otherwise idle machine with 32 cores. The host was busy in the third run of 4c93bd3d.
The scenarios were `revert-window` with sleeps of 20 s, `barrier-latency` with 20 changes, and `conversion-lossy`. Every run passed.

| Figure, by run | 4c93bd3d | 1aa370c1 |
|---|---|---|
| Median table write, before a change, ms | 5.0, 4.6, 4.7 | 4.9, 4.5, 4.9 |
| The same in a revert window | 6.4, 6.1, 6.4 | 7.0, 6.2, 6.7 |
| Its p99 in the window | 12.5, 12.0, 17.4 | 13.8, 11.8, 13.1 |
| Median cache read in the window | 0.71, 0.66, 0.72 | 0.81, 0.68, 0.75 |
| Median cache write in the window | 1.15, 1.08, 1.18 | 1.30, 1.11, 1.22 |
| Median switch delay with 2,100 sessions, ms | 179, 142, 192 | 185, 159, 174 |
| Conversion of 6 million rows with residuals, s | 5.1, 5.0, 6.3 | 5.6, 8.2, 5.5 |
| Its CPU seconds | 119, 119, 137 | 130, 198, 132 |

The ranges overlap in every row. By medians, a request in the window takes about 5% longer, and a lossy conversion about 10%. The run of 8.2 s is unexplained.

## The SQL wrapper

`SqlLatencyBenchmark` ran on an idle machine with 32 cores, three times each for 4c93bd3d and 40cfb2e9, alternately. A limit of 200 s cut off every run before the
`ConversionBenchmark` that was to follow, and two runs of 40cfb2e9 before they printed. So 40cfb2e9 has one run of three rounds, and the table is weak evidence.

| Median of a transaction over its baseline, loopback, direct | 4c93bd3d, nine rounds | 40cfb2e9, three rounds |
|---|---|---|
| Cached table | 1.77 to 1.96 | 1.93 to 2.00 |
| Table without a cache | 1.39 to 1.49 | 1.50 to 1.55 |

With a round trip of 0.5 ms, the ratios of both commits overlap. That two runs of 40cfb2e9 did not end within the limit, and none of 4c93bd3d was cut off that early, is unexplained.

Not measured: the lease of a PostgreSQL primary, the repair and the key history of Redis servers, written notations, the merge of long lists, snapshot verification, the other PostgreSQL statements, and every fix after 1aa370c1.
Of those, the check after each query behind a pooler adds a round trip, and a scan of PostgreSQL in key order takes two transactions for each page.
