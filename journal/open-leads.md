# Leads without a case

Independent testers (models) and the authors of fixes noted these from the code, or saw them once or twice.

## Values

- With `down` b = min(a, b), an edit of a makes the hidden b visible.
- If `up` clamps or sorts, old code's edit between two values that it maps to one is invisible.
- With a sorting `up`, new code reads no unknown Protobuf fields of the moved elements. If the list key is a message, an update can lose them.
- If `up` sorts a keyed list and new code has written another order, an old build's edit gives an order that neither wrote.
- Above 256 overridden elements, `ConflictSearch` checks its guess on one pseudo-random split, so it can blame an element for its neighbor's conflict.
- A put that overrides a field in each of 3,000 list elements takes about 20 s.
- A written notation stays in `phasegate_residuals` after the contract, and counts against no limit: 1.4 MB for a payload of 0.4 MB.

## Built-in stores

- If only some table shards are recovered and the queue is restored afterwards, an intact shard still knows the messages as settled, so the lost steps do not run.
- If the queue is restored first and the table relays its outbox before its own restore, follow-ups may be duplicated.
- A second full restore of one backup gets the term count of the first. A process that survives both ignores the new link checks, and a surviving relay returns cached evidence.
- A full restore to other addresses, while the original cache still runs, keeps a replaced address if the new node of that ID has not started yet.
- A former cache node that keeps running stays a member with the same instance name, so a crash of its replacement would not exclude that node.
- If all peers restart with a moved node's successor while its former process is paused, they do not know of that process.
- After a queue node's clock was ahead, the queue's time stays ahead, so the downtime of a later restart of all its replicas does not count towards delays.
- A cache replacement that completed an empty copy with other waiting replacements, and is not restarted after `cache replace` has refused one of them, can join as the last one while empty.
- If a handler catches a step's refusal and then throws for another reason, that delivery uses no attempt.
- One client's unread large responses make a node drop those of other clients.
- Seen: 163 misses on a single cache node of 192 MB under overload. They are probably evictions, and were not traced.
- Seen before 0.2.0, and never traced: an undercount in `conversion-lossy`, and 15 misses in a killed run of `postgres-redis`.

Not run: the retention of a recovered PostgreSQL table's follow-ups, `HISTORY_EXPIRED` by the count of commits, the limit of pending commands, `cache replace` to another address under load, and S1 to S3 at their sizes.

## PostgreSQL, Redis and column changes

- An application's pool with a multi-host URL that lacks `targetServerType=primary` keeps reconnecting to a former primary that is first.
- An `INSERT` without a column list that is prepared in an open transaction, before a separate `LOCK TABLE` runs, may take the snapshot first. Its `EXPLAIN` may wait for a lock without the query timeout.
- The Redis repair never removes an entry whose delete one server missed, so such copies accumulate.
- Writers of one hot row win in random order (7 s at most with 16 processes), and writes in an application's transaction take no reservation.
- A named job does not scan again after a restore or an asynchronous failover. Its record count includes the done rows again after each `quarantine retry`.
- Seen once: a named job kept a quarantined record after its row was deleted. `PassRegistry` skips named jobs when it releases such records.
- A `@Cacheable` loader that calls another cached method of the same row can store a replaced value, if the two keys are in different cache groups.
- A Spring Boot application without a web server exits when its own threads end, although it has `@QueueListener` methods.
- `CREATE TEMP TABLE ... LIKE` keeps `NOT NULL` on the hidden columns if it shares its string with another statement.

## Operator's tools

- An operator's `pause` or a restore of the coordinator replaces the pause reason of an undeclared service.
- Seen once: an upgraded application that starts beside a running cluster of 0.2.0, against the upgrade steps, upgrades the PostgreSQL schema. The coordinator then fails.
