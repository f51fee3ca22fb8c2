# Final check of 0.4.0

An independent tester (a model) that wrote none of the product listed the promises, recorded what clients sent and received during faults, and checked the records.
The earlier checks are in [independent-check.md](independent-check.md).

**Question for the 32-core machine:** does the final code keep these promises under load, and does it pass the three scenarios of the brief at full size? The scenarios passed. The histories show three bugs on PostgreSQL, which are open, because the code
was frozen by then. None lost an acknowledged write.

## Method

Each node, server and application is a process in its own network namespace, with mutual TLS. Only the client API, JDBC, `psql` and `bin/phasegate` are used.
Every write has a unique token, and is logged before it is sent and again with its result. The scripts are not in the repository.

| Recorder | Load | Checked against |
|---|---|---|
| Library application, extended from an earlier tester's | Six formats. Puts, updates, conditional puts, deletes, batches, cached and derived reads, cache-only entries, delayed messages, and handlers with two steps, a result and a follow-up, on skewed keys | A linearizable register for each field of each key, and a final read of every key |
| Spring Boot 3.5 application, new | Transfers by JDBC and JPA with a joined enqueue, autocommit statements, `@Cacheable`, `@QueueListener`, `SELECT *`, `to_json` and a sum. Its releases rename a column, change a unit and add a column. An operator edits the same rows | A log of the updates that each transaction also writes, and the final tables |
| Restore, new | `phasegate backup` every few seconds during the first load and its faults. The cluster is restored from some of them, completes its changes and drains its queues | The first checker. A write that ended before the command is required, an overlapping one is optional, and a later one is forbidden |

The checkers can fail. The first rejected 21 of 21 corruptions of a recorded history, and the second 9 of 9, each in two runs. The third reported violations of 16 rules when it was told that a backup was 20 s newer than it was.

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
| Cache-only entries | A replaced value, or a miss. Behind Sentinel every miss is accepted |
| Own SQL and Spring | A rolled-back or refused transaction has an effect or a delivery; a committed one is partial |
| Committed reads | A read or a conflict shows a transaction that the final tables lack |
| Column changes | A statement sees another version's columns or a wrong unit, a hidden column loses its value, a conversion fires the application's trigger, or old columns remain after the contract |
| Operator's edits | `phasegate sql` or `start_edit` returns before the invalidation; `--dry-run` or a write without the library has an effect |
| Moves and repairs | Any of the above during `node add`, `node drain`, a new address, a lost node or a cache spare's start; a move or repair that does not end |
| Online backup | The restored cluster lacks an earlier write, has a later one, or has an effect without its cause |
| Certificate rotation | Any of the above during the runbook's steps |

## Runs

These are from 1bc84954 on one 32-core virtual machine, beside the scenarios. Each had 4 to 16 cores of its own, except that the case of find 1 shared four with one run.
Their data was on tmpfs, their JVMs used only C1, and the runs on four cores were saturated. The load was closed-loop, at about 500 to 3,000 history entries a second. An entry is a call, a delivery or one run of a function.

| Cluster and additions | Entries | Faults | Result |
|---|---|---|---|
| Built-in: 6 additions and drains, 8 backups, a certificate rotation, two faults at once | 424,891 | 21 | No violation |
| Built-in: 21 additions and drains, 3 lost nodes, 2 cache spares, a new address, 20 backups, two faults at once | 725,838 | 37 | No violation |
| The same, shorter: 9 additions and drains, 6 backups | 232,639 | 13 | No violation |
| Built-in: random `start`, `promote`, `throttle`, `rollback` and `contract`, 13 backups | 164,318 | 13 | No violation |
| Built-in: six relays, hot cache-only keys | 97,612 | 17 | No violation |
| Seven restores of those backups, of which six were to other addresses | 555,960 | | No violation |
| PostgreSQL with a synchronous standby, three Redis servers | 217,829 | 22 | No violation |
| PostgreSQL, Redis behind Sentinel, a certificate rotation, two faults at once | 220,887 | 37 | **Finds 1 and 2** |
| PostgreSQL: only promotions while the link between its servers is cut; two runs | 93,141; 307,129 | 6; 6 | **Find 2 in both, and find 3 in the first** |
| PostgreSQL with the built-in queue and cache | 249,931 | 16 | No violation |
| Control of find 2: the primary is killed before each of 9 promotions | 71,483 | 10 | No violation |

That is 3.4 million entries and 198 faults. The faults were kills, SIGTERM, pauses of up to 35 s or across a contract, CPU starvation, partitions, packet loss, delay, evictions, old and empty disks, killed majorities,
and crashes and failovers of PostgreSQL and Redis. No run on the built-in stores had an error. The PostgreSQL runs had errors only in a process with a fault, or during a fault of PostgreSQL.

Three earlier runs on two cores, on commits before the last fixes, had 185,000 entries, 26 faults, one restore and no violation.

**A mistake of the tester.** After three restores the changes did not complete, and those runs report a failed wait. The script had not evicted every member that `status` named at a former address, which is the first documented step.
Their data was still read and checked. With that step corrected, the two restores of the shorter run completed.

### Scenarios

One run each, with unchanged files and seed 1, side by side on separate cores. All passed with no violation and no error; [benchmarks](../docs/benchmarks.md#scenarios-at-full-size) has the figures.
The host took up to 11 of the 32 cores during `membership-churn`, and up to 8 in the next two minutes.

**`old-backlog` does not fit a disk of 24 GB.** Its first attempt was stopped during the load, with 3.5 GB free. A second was stopped after 30 s, because the tester had mounted the wrong directories.
In the third, two queue nodes and one table node had their data on tmpfs, so their syncs cost nothing. The peak use of disk and tmpfs was 38 GB, with the other runs' data.

## Finds

| | Promise | What happened | Cause |
|---|---|---|---|
| 1 | A statement sees only its build's columns | With two unfinished changes of a table and no fault, the first one's contract made `SELECT *` return a hidden column of the second for under a second. It did in 3 of 3 rounds, for 15, 187 and 148 reads. Four contracts without an overlap had none in 23,716 reads | `HiddenResultColumns.findColumns` takes a result for an asterisk only if it has all of `relation.columns()`. That list is cached for 1 s, and still has the dropped column. Found by reading; the control agrees |
| 2 | Reads are linearizable, and see only committed data | A standby was promoted while commits waited for it on the running primary. When those ended, queries and cache hits returned one of their transactions for 2 s, in 43 reads. Its sender got an I/O error, and the successor never had it. Two runs aimed at this had 5 such reads, and one `CONFLICT` at the revision that later reads returned | The coordinator ends those commits, which makes them visible on the former primary. Processes keep reading there until they get the new generation. Inferred from the logs and the control |
| 3 | A stale process gets a refusal, never a record that it cannot decode | A process was paused during a rename, and resumed after the contract. For 0.2 s its `SELECT *` and `to_json` returned rows with neither name. Seen once, and not repeated | The wrapper admits a query by the process's own state, and the server fences only writes. Found by reading |

Reading the catalog again when that comparison fails would probably fix find 1. It was not tried. The [known issues](../docs/known-issues.md) list all three.

## Not checked

The documents also promise these, which no run above exercises:

- Converter identity, the test kit, Protobuf, opaque codecs, lists and erasure.
- Quarantine, `plan`, `can-deploy`, the results of named jobs and of `residuals purge`, and recorded readers.
- Primary key changes, partitioned tables, logical replication, `baseline`, PgBouncer, PostgreSQL 18, Valkey and Spring Boot 4.
- `trust-disk`, partial restores and restores of PostgreSQL.
- Rolling upgrades of Phasegate other than in their scenario, so none on PostgreSQL; data of earlier releases, Kubernetes, roles, size limits and overload.
- Power loss, since a kill keeps the page cache; full or slow disks; clock jumps other than that of `old-backlog`.
- Sequences, `currval` and `lastval`. The Spring application got no further than its fourth version in any run with faults.

The earlier testers' cases, the demo and the tutorials were not part of this check.

## Leads

- `phasegate restore` cannot tell that two hosts were given different backups. With more nodes than replicas, shards could then start from different instants. Found by reading.
- After its restore, `backup-restore` drained 510,000 messages at 2,300 a second, and `old-backlog` at 44,000 with more cores and handlers. Each restored message costs a request for each table shard, so a large backlog may take hours.
- After a restore to other machines, each former node and application blocks changes until it is evicted, with one command for each host.
- Find 2 with a library `get`, and with the successor's own standby present.
