# Tests that fail at random

**Problem.** CI failed in about every second run, each time in another of its 4,300 tests. One run takes 45 minutes on eight cores, so repetition finds few causes.
The tests that use real time, threads, sockets or processes were read instead, with their fixtures, and the suspects were then run three at once on two cores.

## The failure that was explained

`PostgresConnectionsTest` queried `phasegate.heartbeats` just after `connect()`, and the table did not exist. The cluster's first fence creates the schema.
A node is ready once it has a leader, and `connect()` returns once the registration is in the log. Neither waits for that fence.

An application does not see this. Its calls and its wrapped `DataSource` wait up to 15 s for the schema. `FirstFenceTest` holds the schema's lock to show both.
Only a connection without the library can miss the schema, in the first second of a cluster's life.

| Option | Result |
|---|---|
| `waitUntil` ignores exceptions | It would hide real errors in 100 other waits, and fix only this test. Rejected |
| `connect()` waits for its step | A process could then not start while any shard is down. Rejected |
| The fixture waits for a new cluster's first step, and until each node has stored the cluster ID | Chosen. It replaces three waits that single tests had added for the same cause |
| The fixture also waits after a restart | Several tests read just after a reconfiguration, before its step ends, and would check less. Rejected |

## The kinds

Only the first row failed in a run. The others were found by reading.

| Kind | Where | Change |
|---|---|---|
| A cluster is ready before its first fence | `PostgresConnectionsTest`; the backup of `SqlCrashTest`, which needs a heartbeat | `TestCluster.startAllNodes` |
| A node is ready before it has the cluster ID | `ClusterIdentityTest` starts another cluster's coordinator, from which such a node would take the ID | The same |
| A node stops while the step of a registration is incomplete | `PostgresConnectionsTest`, `ReleaseCommandsTest` | `waitUntilStepsAreComplete` |
| A second fault precedes the recovery from the first | `SqlFaultTest` stopped `cache-2` some hundred commits after it had started `cache-1` | It waits until `cache-1` is ready |
| An assertion on asynchronous state | `PrimaryKeyReleaseTest` expected a hit from the first fill | It waits for the hit |
| A snapshot of state that a running node may change | `PostgresRecoveryTest` read the fences, and then stopped the coordinator | The order is reversed |
| Autovacuum meets another test in each run | The adapter's tests, which count heap-only updates and wait for any blocked lock | It is off there, and on in the cluster tests and scenarios |
| A backend of the previous test still runs | `DROP SCHEMA` between the adapter's tests | The fixture terminates them first |
| A port that another JVM has reserved | ChromeDriver chose its own | `FreePorts` |
| An index into a list without an order | `node-loss` reads `faultLatencies/0`, which was whichever operation came first. A rare operation can lack a baseline | The report sorts the list |

## Wrong guesses

- Unseeded randomness. Both jqwik properties and every simulation have a seed.
- Ports and temporary directories. `FreePorts` reserves across JVMs, each scenario has its own loopback address, and closing a node waits for its pools.
- The tutorial's `status` seemed to race with the backfill. The revert window precedes the expand, so it does not.
- Memory. The run with four jobs at once used at most 13 of 32 GiB.
- The simulator seemed to depend on hash order. `LargeFleetTest` has the same step times with `-XX:hashCode=0`: at most 3,666 of 5,000 ms. Only a change of the product moves them.
- A minimum count with a margin of 12 times seemed safe. But `staleWriteAttemptCount` missed each write for which a lost replica failed first (c230e32f).

## What remains

After the changes, 96 runs of test classes or methods passed, three at once on two cores, and none failed. The explained failure was not reproduced by repetition,
and so few runs cannot measure a rate of one in 8,000 tests. The evidence for each change is the reading.

None of the following has failed. Look here first after the next failure.

| Test | Risk |
|---|---|
| `SpringShopTest` | 342 s of a 600 s timeout |
| The audit | 72 s of a 150 s command timeout, and 95 s of a 180 s stage timeout |
| `chained-changes` | It expects exactly 999 conversions, so one lost batch response fails it |
| `membership-churn` | The switch waits for a gap between old builds, which has a random tail: 25 s of 180 s in one run |
| The harness's `ReplicatedRedis` | Sentinel's `CLIENT KILL` at a promotion can close the harness's own connection |
| Each scenario with a fault | The checker allows 2 s for recovery, which a long pause of the machine can exceed |
