# Restart time and status size with age

In 0.1.0, 1,000 formats and 3,200 changes gave a restart of 22 s and a status reply of 1.9 MB. The figures below are from a shared
32-core machine with a load average of 35 to 70. Sizes are Protobuf bytes.

`ClusterAgeBenchmark` deploys 25 services with 40 formats each, and restarts the coordinator in a warm JVM three times at each age.

| Changes | Restart before, s | After, s | Status before, KB | After, KB |
|---|---|---|---|---|
| 0 | 0.2-0.3 | 0.3-0.4 | 132 | 132 |
| 800 | 3.8-4.7 | 0.9-1.0 | 282 | 230-237 |
| 1,600 | 9.9-10.5 | 1.1-1.4 | 382 | 228 |
| 2,400 | 13.8-16.1 | 1.8-2.0 | 465 | 228 |
| 3,200 | 23.8-30.6 | 2.6-2.7 | 548 | 228 |

Those two runs were consecutive. Alternating new JVMs on one data directory were ready after 25.7, 32.6 and 29.5 s before, and
8.2, 9.1 and 8.4 s after.

## Status

It listed the retained finished changes of every format. It now lists the 64 that finished last, by epoch and not by ID, so that a
long change is visible when it ends. The rest grows with the formats and builds in use.

## Restart

A restart replays the log since the last snapshot, which is written every 50,000 entries.

- The first guess was the scan of all changes for one format. With only that index, the node was still replaying after 16 s.
- A profile showed that each command scanned every build's formats for each open revert window. An index of builds by format gave
  the rest of the gain.
- Changes that run one at a time are the worst case, because each epoch copies the map of formats about six times. `ReplayBenchmark` applies
  44,600 such commands in 14.0, 16.3 and 17.3 s before, and 12.8, 15.3 and 14.0 s after.

So the time still rises between snapshots. Not tried: a snapshot of the coordinator (0.8 MB) every 1,000 entries, which at these rates
would limit the replay to about 0.3 s. It needs a limit for each state machine in `StateApplier`.
