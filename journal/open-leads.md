# Leads without a case

Independent testers (models) and the authors of fixes noted these from the code, or saw them once or twice.

## Values

- With `down` b = min(a, b), an edit of a makes the hidden b visible.
- If `up` clamps or sorts, old code's edit between two values that it maps to one is invisible.
- With a sorting `up`, new code reads no unknown Protobuf fields of the moved elements. If the list key is a message, an update can lose them.
- If `up` sorts a keyed list and new code has written another order, an old build's edit gives an order that neither wrote.
- A written notation counts against no limit: 1.4 MB for a payload of 0.4 MB.

## Built-in stores

- If a built-in cache outlives two restores of one backup, a replica that restarts can get a lower start number than it had.
- After a queue node's clock was ahead, the queue's time stays ahead, so the downtime of a later restart of all its replicas does not count towards delays.
- If a handler catches a step's refusal and then throws for another reason, that delivery uses no attempt.
- One client's unread large responses make a node drop those of other clients.
- Seen: 163 misses on a single cache node of 192 MB under overload. They are probably evictions, and were not traced.
- Seen before 0.2.0, and never traced: an undercount in `conversion-lossy`, and 15 misses in a killed run of `postgres-redis`.

Not run: the retention of a recovered PostgreSQL table's follow-ups, `HISTORY_EXPIRED` by the count of commits, the limit of pending commands, and `cache replace` to another address under load. The [final check](final-check-of-0.4.md) has further leads.

## PostgreSQL, Redis and column changes

- An application's pool with a multi-host URL that lacks `targetServerType=primary` keeps reconnecting to a former primary that is first.
- An `INSERT` without a column list that is prepared in an open transaction, before a separate `LOCK TABLE` runs, may take the snapshot first. Its `EXPLAIN` may wait for a lock without the query timeout.
- The Redis repair never removes an entry whose delete one server missed, so such copies accumulate.
- Writers of one hot row win in random order (7 s at most with 16 processes), and writes in an application's transaction take no reservation.
- A named job's record count includes the done rows again after each `quarantine retry`.
- Seen once: a named job kept a quarantined record after its row was deleted. `PassRegistry` skips named jobs when it releases such records.
- A `@Cacheable` loader that calls another cached method of the same row can store a replaced value, if the two keys are in different cache groups.
- A Spring Boot application without a web server exits when its own threads end, although it has `@QueueListener` methods.
- `CREATE TEMP TABLE ... LIKE` keeps `NOT NULL` on the hidden columns if it shares its string with another statement.

## Operator's tools

- An operator's `pause` or a restore of the coordinator replaces the pause reason of an undeclared service.
- Seen once: an upgraded application that starts beside a running cluster of 0.2.0, against the upgrade steps, upgrades the PostgreSQL schema. The coordinator then fails.

## From the testers of 0.4.0

None was run.

- Column changes: three live versions, `search_path` tenants, restricted roles, `COPY`, prepared statements with stream parameters, and publications with row filters or column lists.
- The merge: Protobuf, opaque codecs, `withMerge` and corrected converters under the new erasure. 88 of the compared records of 0.3.0, in three schemas with masked or derived fields, read differently. Of nine that were inspected, two are ambiguous and the others corrections.
- A number or text that `up` ignores only in the record at hand counts as derived, so hidden digits may undo its edit.
- A composite Spring cache key has the full name of its record or enum, so a build that moves that class evicts no entry of the other build.
- One store's termination of waiting commits may leave the other store on the former primary. Named jobs through a failover behind PgBouncer.
- With 15 small scenarios at once, one failed in two of three runs. Neither its name nor its message was captured.

## From the testers of replica moves, the sequencer and the PostgreSQL queue

None was run.

- Moves: most combinations of stage, role and fault on real processes (two runs had 21 faults), `trust-disk` on moved shards, large snapshots, five replicas, full disks, a spare that is killed during its replacement, P6 while a partitioned node is drained,
  and data of 0.1.0 or 0.2.0.
- Cache: a combined set skips the erasures of the set that it replaces. A refused set whose announcement a minority's entry already includes. A sequencer that is displaced from its slots, `cache replace` during a range, and relays.
- PostgreSQL: a repeated message ID while only the queue has resumed after a failover. Restores, and a built-in table with a PostgreSQL queue.
- Barrier: partitions within a step, spaced link checks in a large fleet, and P7 on real processes.

## From the testers of rolling upgrades, certificates and key changes

Six checked histories of upgrades, and of moves with a fault in every stage, had 1.2 million operations and no violation. None of these leads was run.

- Upgrades: a gated PostgreSQL migration under load, since version 2 has none. Partial restores across a finalization. `evict` or a finalization while a spare and a returned node share an ID.
- Moves: reuse of a drained node's address, and completely full disks. **A possible loss:** coordinators that are restored from unmarked volume snapshots, with no lost epoch, see only a restart.
  They can undo a reassignment that only a move's target and one holder know, if both are partitioned from every other node; see [moved-shard-recovery.md](moved-shard-recovery.md).
- Certificates: Helm, and a rotation at different times on each machine.
- A flood of 200 kB reads is probably admitted by the size of its requests, and refused only after each response is encoded. It was seen at a load average of 150 to 230, where small reads and writes did no harm.
- Cache: evicted contended keys, and shared writer versions on Redis.
- PostgreSQL: a recorded payload reader of mapped columns that a contract drops. A key change with a renamed sequence, a restore or a child table's change. Nothing terminates 128 stalled writers of the outbox.
- Redis primaries: TLS, relays, own SQL, Spring, several table shards, clock jumps and two Phasegate builds. A busy machine seals a healthy primary after 300 ms. Seven recorded runs with 186 faults had no stale read.

## From the tester of backups, sequence values and narrowed rows

Each find is in the [known issues](../docs/known-issues.md), was shown at least twice on separate processes, and passed without its trigger.

| Find | Cause, from the code |
|---|---|
| A supplied key is replaced | `has_volatile_default_value` ends the column list at a `)` in a comment, and `TWO_DEFAULTS_TEMPLATE` then takes the key for a default. Before that template, the key was kept |
| `EXCEPT` keeps equal rows | `RowUses` counts the output as `RESULT`, and narrows it although the other operand has every column. For a subquery's column this began with its narrowing. `INTERSECT` and `UNION` were not run |
| `lastval()` returns a revision | `track_baseline_write` is `SECURITY DEFINER`, so `find_last_value` lacks the caller's privilege and returns NULL |
| A restore waits for a node's later address | `PlacementEntries.overrideNode` replaces a file's address that is among the entry's former ones |
| A backup is readable | `OwnerOnlyFiles.createDirectory` keeps an existing mode, and the launcher set the umask only for `node`. Fixed, and so no known issue: it now sets it for `backup` and `restore` too (`LauncherUmaskTest`) |

Seen, and too rare for a row: after a write of a baselined table, `lastval()` ignores a later `setval`. The canonical keys of `NaN` and `-NaN` differ. `PG011` refuses the same `EXCEPT` over a subquery with `GROUP BY` the row.

These passed, once or twice each on two busy cores:

- Backups with one replica beside consumers with follow-ups, a backup of the restored cluster, restores with Redis and without a cache, and a restored copy beside its running original.
- `upgrade finalize` beside three SQL writers, and between one transaction's `DELETE` and `INSERT`. The canonical keys of 34 other types. `wait --until stable` behind a long transaction and through a coordinator's restart.
- A `set` on Redis that was retried for 44 s, after another process's `delete` and the tombstone's expiry. 79 flushes or deletions of the control hash beside 413 writes gave no stale read.

Not run: the built-in cache's retry beyond a tombstone's expiry (the call ended as unknown after 23 s), the installation token with a deposed leader or with Redis primaries,
and backups during a format change, with faults, or of more than 200 kB.

## From the testers of 0.5.0's first fixes

All by reading, unless stated.

- A former cache node that registers again can clear its successor's paused mark (`MemberRegistry.markNodeKnown`). The repair guards against that, but a contract would take the successor for evicted.
- `RestoreResolver` takes stores that do not answer in 2 s for empty ones, so empty coordinators of a restored cluster can store no identity, and are then refused.
- `is_invalidated` has none of the checks of `wait_for_invalidation`, so it may answer true on a lagging standby.
- A merge function is no part of a converter's identity.
- `StoredResiduals.removeFields` leaves the enum and flag checksums of a purged field.
- A fence whose DDL waits for a lock delays a Redis vacancy.
- Seen once: a backup to a disk that fills exits with 1, not 5. After a restore from before a contract, `status` shows `STABLE` while rows are unreadable. `enforce` accepts a SQL table with a forced policy.
- CI has PostgreSQL 15, so it skips the SQL/JSON forms of `ReferenceDatabaseTest`. 30 of that test's earlier forms are now refused.
