# Leads that nobody has reproduced

Independent testers (models) noted these from the code, or saw them once. Some may have been fixed since.

## Core

- A suspect that waits for its consumer's running handlers has already used its attempt, so a crash in that wait can make it a dead letter, also in one queue.
- Recovering a queue twice may also drop messages that `remove messages` or `quarantine discard` removed, after one restore.
- A burst of more than 1,024 asynchronous calls to one node through a relay gets `UNAVAILABLE`, which a cache client takes for a lost replica.
- A cache replica that counted zero, restarts, and copies an unconverted entry is not counted again before the contract.
- Not run: loss of unsynced writes on the coordinator, `HISTORY_EXPIRED`, and S1 to S3 at their sizes.

## Clients and connectors

- A merge function is outside the purity checks and the converter identity. One that modifies `converted` can modify the source value through shared objects.
- proto2 extensions: `ProtobufCodec` parses with no registry, so a read probably returns them as unknown fields, and an edit may be overridden by the old bytes.
- `start_edit('')` on a baselined table has no version check, so it can probably store a payload of version 1 in a row of version 2.
- `@QueueListener` with `@Async`; a database that is not UTF8; PostgreSQL other than 15; TLS to Redis.

## Operator's tools

- Seen: after `remove format` and `DROP TABLE phasegate.rows_FORMAT`, a build restores the format without its table; its writes and a second `remove format` fail, and `status` is clean.
- By the code: a named job skips `checkPreserved`, so it erases ignored properties that a conversion would quarantine (`RowJob.java`). Its commit, and `quarantine repair` and `discard`, leave cascaded rows to the coordinator's replay.
- By the code: a hotfix with another converter revision does not restart the revert window, so the previous build can be refused minutes after it.
- By the code: `worker web.jar` has the same build name in each release, so overlapping workers keep a staged copy of a converter that was corrected without a revision.
- By the code: `cache replace` of all three replicas in succession does not wait for the copies, and a replacement is ready before it is in the map.
- Not run: a restore to other addresses, `plan` under TLS, `worker` with a Spring Boot jar, and partitions during operator commands.

## Fixes of column changes and JDBC

- No load run with faults. Derived entries were only read (no lead), and the cache key hash was neither read nor run.
- A partition that is detached, edited and attached again probably passes the check for unfilled columns.
- A function that inserts through a view, or with dynamic SQL. ALTER after UPDATE inside a CALL, or after SET CONSTRAINTS ALL DEFERRED.
- The upgrade may keep a 0.2.0 copy of a DEFERRABLE foreign key immediate.
- A renamed varchar or numeric column keeps `DEFAULT NULL::type`, which a later version's default may be derived from.

## Fixes of the coordinator and the built-in stores

- After a full restore the runbook says `contract FORMAT`, which also clears a contract delay and a SQL table's revert window (`contractChange`). `promote --hold before-contract` keeps them. The added hold is not in `history`.
- After a build with [1, 3], one with [1, 2, 4] reads the residual of version 2 and not that of version 3: the symptom of skipped-version-restores-canary-value.
- `apply` of [1, 3] ignores a RECORDED build with [1, 2] of a stopped service, which is refused once [1, 3] runs.
- Not tried: `remove messages` and `residuals purge` (read only), quarantine IDs across restores, outbox staging, corrupt snapshots, dropped large responses of `receive` (do they use attempts?).

## Fixes of values

- In process: with NON_EMPTY on version 2, an `up` that returns `List.of()` or "" is now read as null before the switch (Version.applyDefaults); 0.2.0 returned the empty value.
- Read only: a refined fingerprint of 0 means both "none" and "unknown", so adding or removing the only `@JsonDeserialize(as)` may not be compared.
- Not tried: Protobuf unknown fields, loading of jars, identities with sets across the upgrade, `close` under load, PartitionPoller with a failed shard, load with node faults.

## Later fixes of values

- One run: a put of 3,000 refined elements took 1.9 to 2.5 times as long as on 0.2.0.
- With NON_DEFAULT, an `Integer` of 0 is now refused. 0.2.0 read it as null, so the refusal follows F4.
- Read only: a row whose Derivation mark is from a contracted change gets no mark in the next change (Format.canDeriveFields).
- Not tried: b829b2a5 (read only), Derivation marks in a rollback, three live versions, new cases with residuals of 0.2.0, load with node faults.

## Fixes of PostgreSQL

- A restarted former primary that is first in the URL answers commands with PG007, which rotates no host. One that was suspended does so for applications (PG006).
- `phasegate sql` with a plain UPDATE commits and then exits with TIMEOUT if a stamp is outdated (VACUUM FULL) during a coordinator outage.
- The wrapped DataSource now reads phasegate.heartbeats for each new connection, so a role without access to the schema may fail.
- A second crash between the logging of a generation and its first heartbeat, with a leader change, may make isOfListedServer refuse the real primary.
- `status` briefly lists PG006 under "Obsolete columns that cannot be dropped" after a restore (seen once).
- Only read, not run: `cluster reconfigure`, `cache replace`, probes and hooks (166f4ea4), and the Redis ACL and backup changes.

## Fixes of the cache

- `cache replace` opens every store in its wait (callStores), so it may fail after taking effect while a PostgreSQL table is down.
- ReplicaFence.mayHaveLeftMap: a replica that misses two replacements of other nodes drops all its entries.
- A replica restarted while one peer refuses connections reports ready without copying from the live peer.
- Not tested: d84a3cf4, 1633f670 with a table shard down, restored snapshots (525ba0a6), Redis, hot keys on slow links.
- BackfillOperations.countVersions has its isAwaitingCopies check twice.
