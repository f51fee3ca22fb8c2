# Rolling upgrades of Phasegate

## Problem

An upgrade of Phasegate stopped every process, and so lost the cache-only entries. Wire versions had to be equal, and logs and disks got the version of the binary:
one node with only a higher `LAYOUT_VERSION` stopped both followers of its shards, and 16 of 60 puts failed.

## Design

The first design followed Kafka's `metadata.version`, and had to run beside 0.3.0. Once that upgrade was allowed one stop, every build that can meet another has the gate, and four of its six parts became unnecessary.

| First design | Built | Why |
|---|---|---|
| Two numbers, for nodes and for applications | One | With two, each author must decide who depends on a change, and a wrong decision is silent. A lagging application now delays new formats, but no node's upgrade |
| Each command is stamped with the committed version | A replica takes the version from its own fence or committed state | That is equal on all replicas at each index, and costs no byte. A stamp is ambiguous too: a command that is proposed before the fence can be logged after it |
| `RequestHeader.client_version`, checked in Java, SQL and Lua | No store changed | The stores refuse the old epoch, and every build with the gate refuses to adopt a state whose version it lacks. Only 0.3.0 would have adopted it |
| The finalization forces a snapshot | Not built | No release drops an old rule yet. The first that raises its minimum version needs it |
| The finalization waits for old builds | It is refused, and withdrawn if one appears | A waiting request could take effect days later, in the middle of a downgrade |

Without a check in the stores, each writer that takes an epoch from elsewhere than its session had to be found: Redis repairs, PostgreSQL maintenance and the commands. They check in
`FencedReplica.adoptFence`, `Catalog.load` and `AdminClient.getStatus`, where they read that state.

An old replica must not *refuse* the entry that raises the version, as it does other invalid commands: its peers apply it. It ends its process before it stores the entry's effect.

## Who holds the finalization

Running members were not enough.

| Case | Without the rule |
|---|---|
| A stopped or crashed node is no member | It could not start again after the finalization. The coordinator keeps each node's latest range |
| A spare cache node is no member | Found by an independent test: an old spare took a lost replica's ID after the finalization, was refused, and blocked every other spare. Its offer now has its range, which is logged when it changes |
| `apply` replaces the recorded build that its revert window protects | The promised revert would be refused. Holding for every open window would starve a fleet that releases daily, so each window keeps the lowest version of the builds that it protects |
| The command's class loader hides the jar's own library | A new command would record an old jar as new. The library states its range in a resource. A jar without the library remains an assumption |

A cluster from 0.3.0 takes its leader's highest version at once. Starting it at version 1 was rejected: a build has only its own PostgreSQL functions, so it cannot create the schema of an earlier version.
For the same reason the target is always the nodes' highest version, and there is no `--to`.

PostgreSQL's migrations run in `raiseFence`. In the confirmation they would outlast a withdrawn request, and prevent the downgrade.

## The previous build in CI

| Option | Result |
|---|---|
| Check out the tag | CI may have no history |
| This code with a lower maximum version | Used in the simulator, for the protocol. It cannot find a forgotten gate, because both builds have the change |
| Commit the jars | Nobody can review them, and their class path names a local repository |
| Commit `git archive` of the main sources, and build it on demand | Chosen: 1.6 MB for each release, and 55 CPU seconds, inside the first job that needs it |

The previous build's classes replay node directories from simulated runs in a class loader of their own. A baseline file of fields was not needed, since they have the descriptors.

| Mistake that was inserted | Found by |
|---|---|
| Version 2's field without its guard | `UnfinalizedRunTest`, in 6 of 6 seeds |
| The same, declared `ignorable` | Its replay, in 6 of 6 |
| Another rule for a shard's sequence numbers, with no new field | Its replay, in 6 of 6 |
| An undeclared field; a changed field number | `ProtocolSchemaTest` |
| An ungated migration; a changed function with no migration | `GatedMigrationTest` |
| No check of the version at adoption; no withdrawal | `RandomUpgradeRunTest`, and `ClusterUpgradeTest` |

The paused application is refused without the check at adoption too, by its registration. Only the case with a stopped coordinator shows that check.

Not covered: a rule that no simulated run reaches, and a change of what the client writes into an existing field, unless a scenario fails on it.

## The first gated change

Each registration logged all the formats of its build. Version 2 logs the session ID of a member that has them. An old replica would ignore that field and admit a process without formats, so it is a true test of the gate.
If that member leaves before the entry is applied, the leader logs the whole request.

| 2,100 registrations of one build | Log, version 1 | Version 2 | Replay, version 1 | Version 2 |
|---|---|---|---|---|
| The marketplace's 4 formats | 4.6 MB | 0.26 MB | 137 to 149 ms | 63 to 86 ms |
| 100 formats | 110 MB | 0.31 MB | 2.3 to 5.0 s | 1.7 to 2.1 s |

These are CPU times of three alternating runs on a busy machine. The rest of the replay checks the admission of each process again.

## The first gated migration

Version 2 adds a sequence and replaces functions. Each upgrade also recreated the schema's triggers and defaults, under exclusive locks on five tables. That was harmless while an upgrade needed a stop. Beside applications, it blocks every call and can deadlock with a transaction that has written
`commit_guards` and then enqueues. The trial migration below had passed, so this was found by reading. Those statements now run only for a schema from before the gate (`SchemaMigratorTest.appliesGatedScriptsWhileTransactionWritesEveryTable`).

## Wrong guesses

- I checked the version inside `Admission`. By then an evicted node's registration had already cleared its termination.
- The first check for new methods searched the previous sources for their names, some of which are concatenated. It now compares IDs.
- The checks in the PostgreSQL and Redis adapters refused each call, but bypassed the session, so an old process stayed ready while the coordinator was down. Their refusal now has the fence.
- I took a missing range resource for a missing library, so `can-deploy` accepted a jar with the library of 0.3.0. An independent test found both.

## Results

`rolling-upgrade` passed at full size on ten shared cores: 3.5 million records, 36 node restarts, 5.9 million operations, no error or violation, and a finalization of 0.5 s. Those cores were saturated, so its latencies show nothing.
Version 2 had no migration then, so the PostgreSQL and Redis variant ran at full size on a copy with a trial one, which adds a column to `phasegate.control`: 2.4 million operations, no error, and a finalization of 0.95 s.

With that migration, an old application that started during a coordinator outage only timed out, because the schema's check failed with another code than `NOT_ADMITTED`. It now has that code.
An old process that meets a later schema before it has read the fence is refused, but stays ready until it reaches the coordinator.
