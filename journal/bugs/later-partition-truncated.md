# A partition that is added after `enforce` could be truncated

- **Found by** a model's review of the manual (X35).
- **Symptom.** `TRUNCATE` of that partition passes no fence. No cached row is outdated, because a partitioned table is not cached.
- **Cause.** A partition inherits only row triggers. A repeated `enforce` adds the statement trigger.

| Failed attempt, as SQL on PostgreSQL 15 | Result |
|---|---|
| A row trigger for `TRUNCATE` | Not supported by the server |
| An event trigger that adds the trigger with the partition | Needs a superuser |
| Revoking `TRUNCATE` on the table | The new partition has its own privileges, and was truncated |
| An empty table with a foreign key to it | `TRUNCATE` is refused, but so is `DROP TABLE` of a partition, which works today |

**Fix.** Before a `TRUNCATE`, also one in a `DO` block, the wrapper asks whether the root of each named partition has the fence's trigger, and refuses. That costs one query for each `TRUNCATE`.

**Second fix.** A function or a client without the library could still truncate that partition for as long as nobody repeated `enforce`, and a test asserted it. With each heartbeat, the coordinator now copies the trigger
to each partition that lacks it (`PartitionTriggers`). It waits 100 ms for the partition's lock, and otherwise tries again. That costs one catalog query a second, and a partition with a long write transaction
delays its other writers by 100 ms a second until it has the trigger. The time until that poll stays open.

**Tests.** `LaterPartitionTest`, whose `refusesTruncateBeforeNextPoll` is expected to fail.
