# The barrier's critical path

## Problem

The switch delay spans two steps, and has a budget of 250 ms with 2,100 sessions that join and leave. Any polling
interval, or any work per heartbeat that grows with the fleet, would use it up.

## Decisions

**The state machine proposes.** The first design had the leader notice a met precondition and append a Propose entry.
The plan is a pure function of the replicated state, so every applied command now ends by proposing the next step if one
is ready. The entry that removes the last old process proposes the expand, and the entry that completes the expand
proposes the switch. The switch delay has five sequential log commits instead of seven. The separate entry was not built
or timed.

**Members are grouped by build.** A precondition looks at the few distinct builds, not at 20,000 sessions. A heartbeat is
a few hash lookups. Confirmations and adoptions are one-way messages, which halves their traffic.

**Unconfirmed operations share the rollback's path.** Registering a format or cache binding, or replacing a cache replica,
must work while a vanished machine blocks upgrades; a replacement is needed precisely then. They commit in the entry that
requests them, and a Complete entry says whether it includes the forward operations beneath. They wait 100 ms for
adoption instead of a session timeout: until their fence arrives, operations on the new format get `LAGGING`, whereas a
session that adopts late only retries once.

**A layout is pinned when its version becomes live.** Pinning at first registration would let a cancelled canary reserve
a version number for ever. Before expand, only running builds define the layout. A rollback frees a version that was
never the write version. This was wrong, because a canary stores residuals before the expand. The layout is now pinned at
first registration ([independent check](independent-check.md)).

**A service is remembered by the last build to leave, and only while it has no process.** Remembering the last build to
register was rejected: after a cancelled canary it names the canary, and after an old process restarts late in a rollout
it would hold a change that nothing blocks.

## First measurements

One run each, on 32 cores under unrelated load, so these are upper bounds and no comparison. All
Phasegate runs have 50 joins and exits a second and 2,000 in-memory shards. The switch is timed until its step is
complete, which is later than the last writer's adoption.

| System | Sessions | Load average | Samples | Confirm round, median | Completed switch, median | Completed switch, max |
|---|---|---|---|---|---|---|
| Phasegate | 2,100 | 21 | 50 | 34 ms | 192 ms | 658 ms |
| etcd 3.4.23 | 2,100 | about 21 | 20 | 112 ms | | |
| Phasegate, profiled | 2,100 | 42 | 100 | 58 ms | 311 ms | 678 ms |
| Phasegate | 19,000 | 45 | 10 | 313 ms | 1,501 ms | 2,335 ms |

The machine's hard limit of 20,000 descriptors a process prevented a run with 20,000 sessions. In each run the first
change, with cold JVMs, was the slowest or within 3% of it. The leader's profile has no dominant method; its collector
paused for 7 to 28 ms, and those of the session processes for up to 87 ms.

Not yet tried: more than 4 I/O threads on the leader, each of which writes to and reads from a quarter of the
connections in every round, and a low-pause collector.

    mvn -q -pl coordinator -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
    java -cp coordinator/target/test-classes:coordinator/target/classes:$(cat coordinator/target/classpath) \
      io.phasegate.coordinator.BarrierBenchmark $(mktemp -d) 2100 100

    # With three etcd members listening on ENDPOINTS (host:port, comma-separated):
    cd coordinator/src/test/etcd
    mvn -q -f dependencies.xml dependency:build-classpath -Dmdep.outputFile=target/classpath
    java -cp $(cat target/classpath) EtcdRoundBenchmark.java 2100 100 ENDPOINTS

One run of `scenarios/barrier-latency.yaml`, at a load average between about 50 and 130, had a switch delay with a minimum
of 124 ms, a median of 227 ms and a p99 of 677 ms over 100 changes, against the target of 250 ms. It had 0 violations and
0 application errors.

On an idle machine both targets were met with no change to the barrier itself. docs/benchmarks.md has the figures.
