# Leads without a case

Independent testers (models) and the authors of fixes noted these from the code, or saw them once or twice.

## Values

- The test kit accepts a first refinement in a layout file without `#refinements`; the coordinator refuses it.
- A put that overrides a field in each of 3,000 list elements takes about 20 s.
- A written notation stays in `phasegate_residuals` after the contract, and counts against no limit: 1.4 MB for a payload of 0.4 MB.

Not tried: stored unknown Protobuf fields in nested types, written defaults in mapped columns, and an order that `up` sorts away.

## Built-in stores

- If only some table shards are recovered and the queue is restored afterwards, an intact shard still knows the messages as settled, so the lost steps do not run.
- If the queue is restored first and the table relays its outbox before its own restore, follow-ups may be duplicated.
- A second full restore of one backup gets the term count of the first. A process that survives both ignores the new link checks, and a surviving relay returns cached evidence.
- A cache replacement that waits for `cache replace` still acknowledges fences to a coordinator that has the edited file.
- A full restore to other addresses, while the original cache still runs, keeps a replaced address if the new node of that ID has not started yet.
- A former cache node that keeps running stays a member with the same instance name, so a crash of its replacement would not exclude that node.
- `EntryRepairer.canStore` does not reset `checkedWriteCount` when the peers differ, so an idle group may never repair that entry.
- One client's unread large responses make a node drop those of other clients.
- A table shard that accepts a step's fence and refuses its commit uses an attempt of a healthy message each time.
- At the thread limit, if the monitor of `ApplicationPool` gets no thread either, a deferred worker waits for the next task.
- Seen: 163 misses on a single cache node of 192 MB under overload. They are probably evictions, and were not traced.

Not run: `HISTORY_EXPIRED`, node-wide budgets, restores that lose writes behind relays, clock steps, and S1 to S3 at their sizes.

## PostgreSQL, Redis and column changes

- An application's pool with a multi-host URL that lacks `targetServerType=primary` keeps reconnecting to a former primary that is first.
- The driver caches a host's status for 10 s, so `ServerSurvey` may skip a host that was just promoted, and a pool may fail an attempt.
- Writers of one hot row win in random order (7 s at most with 16 processes), and writes in an application's transaction take no reservation.
- An outer transaction of a manager that is not a bean takes the completion of an inner one of another database, whose after-commit enqueue would commit it early.
- `INSERT INTO archive TABLE moved` in a function is not refused, nor is a dropped column of a domain over a `NOT NULL` domain.
- A name that a contracted version dropped, and that a later one adds again, may lose `NOT NULL` in a temporary copy.

Not run: Spring under faults, PostgreSQL 16 and 17, and a rollback while an undeclared service holds the contract.

## Operator's tools

- An `UPDATE` of an unmapped column can move an unconvertible PostgreSQL row behind the check's scan.
- `residuals purge`, `remove messages` and `plan --all` scan PostgreSQL by `ctid`, so a table rewrite may hide records from them.
- A revert removes the failed check, so `apply` accepts the same build again. Its change still waits for a new check once a worker runs.
- `can-deploy` waits until its timeout while the last worker is connected but takes no lease.
- A hook command that times out leaves its children running, and `hookUrl` has no deadline for headers that arrive slowly.

Not run: `hookUrl`, the Kubernetes hook, and probes across network namespaces.
