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

The risks that this reading left are in the last section.

## `EnqueueHistoryTest` failed after 205 s

The log of that run is lost, so its cause is inferred from a reproduction. Without the senders' `Thread.sleep(30)`, the first run failed after 181 s, in its final wait.
The stored rows showed no lost or repeated effect. The product was at fault: [the outbox's relays stalled the queue](bugs/outbox-relay-stalls-queue.md), and the sleep hid that.

The test was also wrong. Senders are several times as fast as a consumer, so without a limit the backlog follows from the machine, and the 2 minutes for its drain do not.

| Option | Result |
|---|---|
| Keep the sleep | A sender is then seldom in a transaction at a crash, and the relays never overlap |
| No limit | One run with the fix passed. But a slow step of the change still lengthens the flood without a bound |
| Wait while the backlog shrinks | It eases the timeout, and the run has no bound |
| A fixed number of transactions | They can be used up before the change has passed its steps |
| At most 500 committed transactions whose message the running consumer has not received, and 200 more before each crash | Chosen. The final backlog is about what one consumer has handled during the faults |

The assertions, faults and timeouts are unchanged. The consumer must now also make progress during the faults, and a failed wait prints the stored counts.
The limit would also keep the relays' bug from failing this test, which is why that bug has tests of its own.

Runs, all on a saturated machine: without a sleep or a limit, the shared database passed once, and the separate one failed once before the fix and passed once after it.
The new test passed both of its runs, the second under such starvation that it took 453 s. That is too few to measure a rate. The version with the sleep was not repeated.

## `RedisCacheTest` failed after 41 s

That is its usual duration, so an assertion failed, and no wait of 60 s expired. Which one is unknown. Repeating the class found nothing: 3 plain runs, 4 runs, without two slow methods, in which a script paused a random server for up to 40 ms,
and 60 runs of `refusesReplicaThatWasPromotedWhileItsPrimaryServes`, the first guess. Reading the product's background calls predicted two races, and each then appeared when its methods alone were repeated with pauses.
A third came with a change of the product. In all three the product answered correctly.

| Race | Pauses of a server | Failures before | After | Change |
|---|---|---|---|---|
| `replacesConnectionThatAnswersNothing`: the fixture's copy was still running, and one of its replies arrived after the stalled call had begun. A connection that has answered is rightly kept | Up to 4 ms | 9 of 150 | 0 of 150 | The fixture waits until each server's copy, trim and sweep have ended |
| Four tests read just after a server has lost its fence. If a peer takes over 500 ms, the server refuses absent keys until its copy has asked again | Up to 900 ms | 6 of 75 | 0 of 75 | They wait for the end of that refusal |
| `provesMissedWriteAfterTrimWhileOneServerIsDown` needs a second server whose copy has ended. The fixture left that to a race, which mattered once a silent peer came to count as a holder of entries | Up to 4 ms | 1 of 36 | 0 of 12 | The fixture has one result, and the test waits for that copy |

The first is the likeliest cause of the CI failure, because it needs only a thread that is scheduled late. No assertion changed.
Under CPU starvation, one method of the third row took 165 s instead of 3, and passed. So starvation suffices to explain the [run of over 165 s](redis-test-waits.md).

## The other risks

**Removed.** Sentinel's `CLIENT KILL` can close the harness's own connection. `RedisServer` returned that end of stream as the reply `null` or as an empty field. It now throws, and `ReplicatedRedis` repeats its idempotent commands.
Beside a loop of `CLIENT KILL`, `attachReplica` failed in 30 of 200 calls before, and in 0 of 200 after. That script is not kept.

**Remaining.** None has been seen to fail. They were read again, and not run.

| Test | Risk | Why it stays |
|---|---|---|
| `SpringShopTest` | 342 s of a 600 s timeout | A longer timeout, or one for each command, raises a limit. The alternative is fewer JVM starts, which the example's README prescribes |
| The audit | 72 s of a 150 s command timeout, and 95 s of a 180 s stage timeout | The same. Its waits are also its only check that a change completes |
| `chained-changes` | It expects exactly 999 conversions, so one lost batch response fails it | Counting a batch with an unknown outcome would ease it. A check of the stored count of old reviews would be as strict, and needs a new scenario action |
| `membership-churn` | The switch waits for a gap between old builds, which has a random tail: 25 s of 180 s in one run | A bound on the joins changes the workload whose race it tests |
| Each scenario with a fault | The checker allows 2 s for recovery, which a long pause of the machine can exceed | It is the checker's limit for P8 |

## `CacheSequencedMergeTest` relied on a race at the start

Two of its tests failed once the coordinator's registration took one more dispatch. They need a range, which a refused set opens only if another build wrote last.
In the passing runs, the newer build's first set had been delayed by 10 ms, and so came last by accident. The first guess, random dispatch delays, was wrong: 200 overlaps opened no range with any of four seeds.
Both tests now begin with a set of the newer build, as the third did. Their assertions are unchanged.
