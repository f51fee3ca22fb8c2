# The new mechanisms at full size on one machine

## Question

Replica moves, the cheaper barrier, fairness and the PostgreSQL queue have passed only at reduced sizes, on at most 12 cores. Do `cluster-growth`, `node-loss`,
`barrier-latency` with 19,000 sessions, `overload`, `cache-overload` and `postgres-marketplace` pass at their own sizes, on 32 cores that run nothing else?

## Result

One run each of b73ee4076, seed 1, on 32 AMD EPYC cores with 62 GiB and about one stolen core. No run had a violation or an application error.

| Scenario | Result |
|---|---|
| `cluster-growth` | [Passed](reports/cluster-growth.json). The p99 of table writes was 377 ms while it grew and converted; the scenario has no baseline |
| `node-loss` | [Passed](reports/node-loss.json), with repairs of 1.9, 4.4 and 4.8 s. With 3.5 million records that says little about 200 MB/s |
| 19,005 sessions | No election. 30 switches: the first 5.6 s, the median 2.4, the shortest 1.8. The target of 2 s is missed |
| `overload` | Passed: switch 0.8 to 1.3 s, contract 3.1 to 4.1 s |
| `cache-overload` | **Failed:** a contract of 8.9 s against 5 |
| `postgres-marketplace` | **[Failed](reports/postgres-marketplace-failed.json):** the change stayed PENDING for 180 s, with applications judged as cut off from the database. At a third of the traffic it had passed once and timed out once, with PgBouncer short of CPU. The cause of this run was not traced |
