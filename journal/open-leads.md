# Leads without a case

Independent testers (models) noted these from the code, or saw them once or twice. Some may have been fixed since.

## Values

Seen in one process, with random histories:

- An edit of an old field that `up` ignores only in this record (dollars while `onSale=false`), or of an order that `up` sorts away, is not seen by new code.
- `up` defaults shipping to billing, new code writes a null shipping, and old code changes billing and sets shipping to the former billing. A migration and rollback lose that shipping. 0.2.0 does too.
- With 17 lines, an edit of one reset the old build's discount in the others, which 0.2.0 kept. `MAX_SPLIT_FIELD_COUNT` is the probable cause.
- Where 0.2.0 stored a new build's put beside a contradicting payload, the put's field reads otherwise after the upgrade.

By the code:

- A renamed list with a lookup from int to int, or two lookups in opposite directions with primitives, is still accepted without a key.
- An empty value in a nested bean reads as null before the switch if a null field of the same record gets its initializer.
- A job quarantines a row whose JSON has a default other than 0, false or empty that `NON_DEFAULT` omits.
- The test kit accepts a first refinement in a layout file without `#refinements`; the coordinator refuses it.
- Two stopped services that are both recorded with [1, 2] each refuse the other's [1, 3] until `retire`.
- A worker's checksum omits a linked `--class-path` directory and the manifest's `Class-Path`.

Not tried: the test kit, `withMerge` on JSON, stored unknown Protobuf fields, written defaults with three live versions or mapped columns, and combined writes under faults.

## Built-in stores

- After `cache replace` at a new address, `ReplicaRecovery.recoverFromPeers` asks the file's address, so a restart in a coordinator outage may wait. With one replaced node, a restore moves it back to the file's address without a seal.
- `checkNoPeerCopies` takes an answer after 700 ms for none, so `cache replace` proceeds while a slow replica copies.
- The replay takes 1,000 pending invalidations per shard and second, oldest first, so a crashed writer's can wait long after a cache outage.
- One client's unread large responses make a node drop those of other clients. A dropped `receive` can use an attempt other than the last.
- A step that a slow table shard refuses after 8 s uses an attempt of a healthy message.
- `RestoreMarker.isRestoredWithoutTrust` holds for the life of the process, so a later recovery can count as a full restore. `readFirstFenceEpoch` takes the first answer, which can be epoch 0 of an added store.
- At the thread limit, if the monitor of `ApplicationPool` gets no thread either, a deferred worker waits for the next task.

Not run: `HISTORY_EXPIRED`, corrupt snapshots, node budgets, and S1 to S3 at their sizes.

## PostgreSQL, Redis and column changes

- Seen: for seconds after a crash, statements fail with `55000` ("the columns are not ready") instead of waiting up to 30 s.
- Seen: during a change, `CREATE TEMP TABLE ... (LIKE products)` has the other version's `NOT NULL` column, so a load through it fails with `23502`.
- Seen: `phasegate sql --timeout 5s` had not returned after 40 s while the synchronous standby was down.
- An application's own pool with a multi-host URL keeps reconnecting to a former primary that is first. `loadBalanceHosts=true` may make `ServerSurvey` miss the new one.
- A mapped column that both versions share gets the write version's value, so a change of unit within it changes what old queries read.
- A tombstone that expires on a lagging Redis server starts no repair, so in an idle group a restart could lose the entry.

Not run: a failover within 10 s of a standby's stop, the repair over tombstones, reattached partitions and restricted roles by a tester, the `DELETE` trigger after an upgrade in the middle of a change,
Spring, PostgreSQL other than 15, and TLS to Redis.

## Operator's tools

- Seen: after `reconfigure` has shrunk the cache, the quarantined entries of a removed shard stay listed. A healthy consumer with follow-ups is listed under "Stale writers" at epoch 0.
- Seen: `worker` leaves a Spring Boot jar's libraries in the temporary directory after SIGTERM. `plan` does not start if `PHASEGATE_JAVA_OPTIONS` selects a collector.
- An evicted old build that is killed before it registers again does not restart the second check. `retire` and `remove format` ignore an evicted process that still runs.
- A host with only cache nodes or relays does not record other hosts' added nodes, so `cluster reconfigure` may bootstrap a lost one there as a new voter.
- Every later `apply` of a service cancels a promotion, so with frequent releases and a long check `promote` may never last.
- `start --to 3 --hold X` also holds an applied version 2, which `promote --to 3` does not release.
- `residuals list` omits written defaults. On PostgreSQL a purge probably fires the application's triggers.

Not run: probes and hooks, a purge over a staged copy, and partitions during `cache replace`.
