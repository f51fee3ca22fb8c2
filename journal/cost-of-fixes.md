# The cost of the fixes after 0.2.0

Each `bug-*.md` names its own cost. Only the SQL wrapper was measured.

`SqlLatencyBenchmark` ran on an idle machine with 32 cores, three times each for 4c93bd3d and 40cfb2e9, alternately. A limit of 200 s cut off every run before the
`ConversionBenchmark` that was to follow, and two runs of 40cfb2e9 before they printed. So 40cfb2e9 has one run of three rounds, and the table is weak evidence.

| Median of a transaction over its baseline, loopback, direct | 4c93bd3d, nine rounds | 40cfb2e9, three rounds |
|---|---|---|
| Cached table | 1.77 to 1.96 | 1.93 to 2.00 |
| Table without a cache | 1.39 to 1.49 | 1.50 to 1.55 |

With a round trip of 0.5 ms, the ratios of both commits overlap. That two runs of 40cfb2e9 did not end within the limit, and none of 4c93bd3d was cut off that early, is unexplained.

Not measured: the link check that ends a slow stage, the lease of a PostgreSQL primary, the repair of Redis servers, the merge and the comparison of writes, cache misses with removal evidence, exclusive cache writes, snapshot verification, and the other PostgreSQL statements.
