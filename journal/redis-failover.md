# A Redis primary with replicas as a cache group

## Problem

The adapter refused every server with a replica, so a cache of 2 TB needed 6 TB of standalone servers. [redis-groups.md](redis-groups.md) shows why a failover breaks P5: the deposed primary
still answers, and the promoted replica can have missed an invalidation. With one copy, no write can be acknowledged while an unreachable server may still answer, so some lease is unavoidable.

## Design

The fleet state grants each group to one process and one replication ID. A client counts a reply only within 2 s of sending a call that a table shard accepted at its epoch.
[docs/reference/redis-failover.md](../docs/reference/redis-failover.md) has the modes. The steps are those without confirmation, like `cache replace`. The control hash stores the grant where a fixed server stores its run ID, so the script's
existing check of its owner is the check of the grant.

| Option | Result |
|---|---|
| The coordinator renews a lease in the script | Rejected. Its outage would turn the cache off |
| A lease for each session, checked in `CacheQuorum` | Rejected. It adds work to the built-in cache's calls, and sessions that share connections would each renew |
| **A lease for each process, inside the store** | Chosen. A session with an older epoch uses the newer grant, and the server's fence refuses it as before. Reads and sets of the built-in cache are unchanged |
| Any table call renews the lease | Not built. It saves two calls a second for each process, and needs a hook in every table call |
| Leases from the table and the queue | Rejected. A seal would then wait for both stores. The queue renews only if there is no table |
| The declaration "allowed to miss" in the application | Rejected. The operator chooses the topology, and the same build may run on three fixed servers elsewhere |

## What the first design lacked

| Case | Rule |
|---|---|
| A replay, a command or `SqlCache.invalidate` has a state that is older than the commit, even the empty one, which looks like a vacancy | It first has a shard confirm its state. A writer needs no such call, because its commit passed the fence |
| A client with an old vacancy acknowledges a `delete`, while the next primary holds the entry | The same confirmation. A lease is not enough, because a grant is installed with no wait |
| Silence of 300 ms must seal, or a row write waits over 3 s. But a fork or a pause of the leader lasts that long | A seal is undone if the same primary answers before the vacancy. Writers have invalidated or waited meanwhile |
| An invalidation arrives before a grant that keeps entries is installed | It runs under the replication ID alone |
| A recovered coordinator has lost a vacancy, and would undo the seal before it | A recovery seals every grant, and forbids keeping its entries |
| A `set` is in flight in a crash. Sending it again could restore a replaced value, so it had an unknown outcome, which breaks P8 | It is acknowledged without another send: it took effect just before the loss. That is right only for formats that may miss |
| The entries of a dropped grant stay in memory on the promoted replica | One `SCAN` removes them, also after a fixed server's restart from a snapshot |

`PrimaryGrantModel` has the first four, cache-only values and counts. It has a counterexample for each of 16 removed rules, and none with all of them, for four steps and two faults.
**It was written after the code,** from the same reasoning, and found nothing new. It omits recoveries and resent writes, and assumes the proof of a handover.
[A later fix](bugs/large-commit-delays-vacancy.md) separated the refusal of renewals from the wait for running commits, and added a 17th rule.

## Where the 3 s go

| Part | Time |
|---|---|
| The next check, and its timeout. A refused connection needs none | 0.05 to 0.375 s |
| The seal's commit, adoption and fence | About 0.13 s |
| The wait for leases | 2.2 s |
| The vacancy's commit, and the writer's backoff | Up to 0.1 s |

The backoff is normally an eighth of the wait so far, so it is capped at 50 ms here. Calls that are pending on a silent server fail when the grant changes, and not after their 3 s.

Local runs of the small scenario, on a machine with several times more runnable threads than cores: the longest row write took 2.67, 2.75 and 2.82 s.
It took 3.65 and 4.72 s in two earlier runs, whose crash came within a second of a restart of all coordinators; [redis-crash-after-outage.md](redis-crash-after-outage.md) has that fix. A planned failover was sealed for 0.05 to 0.77 s, and lost no entry.
The longer ones were Redis 7.0 pausing writes in `FAILOVER`.

## Wrong guesses and failures

- **`SENTINEL FAILOVER` is not a planned failover.** It promotes a replica while the primary accepts writes, so the two diverge and no proof is possible. The command `FAILOVER`, and Valkey's `COORDINATED`, kept the entries,
  also with two replicas. Dropping only the hash slots whose counters differ would save part of the cache, and was not built.
- After `FAILOVER`, sentinels still name the former primary, so the discovery follows that replica's `master_host`.
- The first renewal moved to the next shard whenever any attempt was pending, and so left a working shard because of an old silent one. It now has one attempt for each shard.
- An independent tester found three gaps by reading, and showed the third on real processes. It also showed that a planned failover with two replicas must wait for Sentinel to read the new priority.
  A restored leader could commit a seal before its first poll of the shards, with an epoch that they already had and so ignored. It now changes no grant until every shard has accepted its epoch.
  A promoted PostgreSQL stores the seal while its former primary still renews leases, so the 2.2 s now start only once each shard serves again.
  A sweep's `SCAN` cursor was carried to another process by a handover, where it skips keys. It now starts again.
- Two scenario runs failed in the harness, with no violation: the sentinels' forced failover did not take effect, or did not last, after a server's restart. The likely cause is their old view of that server.
  The harness now waits until each reports the replica's link. A third failure had a definite cause, which may explain those too: the wrong password that interrupts replication stayed on the promoted server.

## Open

- **The full scenario passes only with enough cores.** On 32, one run each of b590dafe on Redis and Valkey had 0.9 million operations, no error, and a longest row write of 2.8 s. It first ran on 10 cores of a busy machine. Both runs completed all 16 faults with no violation of P1 to P7.
  Redis had 5 errors (P8), all before the first failover, with a baseline p99 of 3.7 s. Valkey had 4,167, of which the first nine were also before it, with a baseline p99 of 31 s. The longest row writes took 3.4 and 4.2 s.
  The cause was not isolated. A third run, of the start alone, had no error, but sealed a healthy primary twice for 0.2 s. So the check's 300 ms, or the wait of 500 ms for a renewal, may prolong an overload.
  The next step is that start on three fixed servers, as a control.
- No managed service was tried, and no TLS.
- The whole-cluster simulator has no such groups. The coordinator's simulation runs the monitor, the rules and the lease, without entries.
