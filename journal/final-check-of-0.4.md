# Final check of 0.4.0

An independent tester (a model) that wrote none of the product listed the promises, recorded what clients sent and received during faults, and checked the records.
The earlier checks are in [independent-check.md](independent-check.md).

**Question for the 32-core machine:** does the final code keep these promises under load, and does it pass the three scenarios of the brief at full size? The runs below are the small ones before it.

## Method

Each node, server and application is a process in its own network namespace, with mutual TLS. Only the client API, JDBC, `psql` and `bin/phasegate` are used.
Every write has a unique token, and is logged before it is sent and again with its result. The scripts are not in the repository.

| Recorder | Load | Checked against |
|---|---|---|
| Library application, extended from an earlier tester's | Six formats. Puts, updates, conditional puts, deletes, batches, cached and derived reads, cache-only entries, delayed messages, and handlers with two steps, a result and a follow-up, on skewed keys | A linearizable register for each field of each key, and a final read of every key |
| Spring Boot 3.5 application, new | Transfers by JDBC and JPA with a joined enqueue, autocommit statements, `@Cacheable`, `@QueueListener`, `SELECT *`, `to_json` and a sum. Its releases rename a column, change a unit and add a column. An operator edits the same rows | A log of the updates that each transaction also writes, and the final tables |
| Restore, new | `phasegate backup` every few seconds during the first load and its faults. The cluster is restored from some of them, completes its changes and drains its queues | The first checker. A write that ended before the command is required, an overlapping one is optional, and a later one is forbidden |

The checkers can fail. The first rejected 21 of 21 corruptions of a recorded history, and the second 9 of 9. The third reported violations of 16 rules when it was told that a backup was 20 s newer than it was.

## Promises

The [guarantees](../docs/reference/guarantees.md) number the first eight.

| Promise | Violation |
|---|---|
| P1, decodable records | A conversion failure, a damaged value, or a version that the reader lacks |
| P2, durability, field by field | A read or the final state lacks an acknowledged write, a hidden field or a message |
| P3, exactly once | A step, follow-up or listener has no effect or two; deliveries get different step results |
| P4, stale writes | An acknowledged write has an epoch below the complete one, or another version than its epoch's. A SQL build writes after its version's contract |
| P5, cache | A cached read returns a row that an acknowledged write, transaction or operator's edit had replaced |
| P6, partitions | An expand, switch or contract commits more than 1 s into a member's partition |
| P7, barrier | An expand commits beside a running process without the codec |
| P8, no errors | An error outside a fault of that process, of two nodes of one store, or of PostgreSQL |
| Table and client | `get` is not linearizable, a batch is partial, a revision repeats, a refused write has an effect, or a call exceeds 60 s |
| Queue | An early delivery, a resent batch that is added twice, a reused ID, or more than `maxAttempts` deliveries |
| Cache-only entries | A replaced value, or a miss that the topology does not permit |
| Own SQL and Spring | A rolled-back or refused transaction has an effect or a delivery; a committed one is partial |
| Column changes | A statement sees another version's columns or a wrong unit, a hidden column loses its value, a conversion fires the application's trigger, or old columns remain after the contract |
| Operator's edits | `phasegate sql` or `start_edit` returns before the invalidation; `--dry-run` or a write without the library has an effect |
| Moves and repairs | Any of the above during `node add`, `node drain`, a new address, a lost node or a cache spare's start; a move or repair that does not end |
| Online backup | The restored cluster lacks an earlier write, has a later one, or has an effect without its cause |
| Certificate rotation | Any of the above during the runbook's steps |

## Runs

Both had two saturated cores, so they made few changes and faults.

| Code | Cluster | History entries | Faults | Result |
|---|---|---|---|---|
| 86b2593d | PostgreSQL with a synchronous standby, three Redis servers, both applications | 82,648 | 14 | No violation |
| The first version of the online backup | Built-in, with three moves and four backups | 38,744, and 18,342 after one restore | 4 | No violation |

## Not checked

The documents also promise these, which no run above exercises:

- Converter identity, the test kit, Protobuf, opaque codecs, lists and erasure.
- Quarantine, `plan`, `can-deploy`, the results of named jobs and of `residuals purge`, and recorded readers.
- Primary key changes, partitioned tables, logical replication, `baseline`, PgBouncer, PostgreSQL 18, Valkey and Spring Boot 4.
- `trust-disk`, partial restores and restores of PostgreSQL.
- Rolling upgrades of Phasegate, data of earlier releases, Kubernetes, roles, size limits and overload.
- Power loss, since a kill keeps the page cache; full or slow disks; clock jumps.

The earlier testers' cases, the demo and the tutorials were not part of this check.

## Leads

- `phasegate restore` cannot tell that two hosts were given different backups. With more nodes than replicas, shards could then start from different instants. Found by reading.
