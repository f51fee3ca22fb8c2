# A logical subscriber missed the backfill

Found by an independent tester (a model). Cases: `cdc-subscriber-misses-backfill`, `publication-blocks-column-change`.

**How it showed.** `plan` demanded a column list in the publication, and the contract waited until that list omitted `price`. An operator who followed both messages had `cents` NULL in every
earlier row of the subscriber. A publication `FOR ALL TABLES` cannot have a list, so it blocked every added column.

**Cause.** A subscriber gets a new column's values only from the backfill's updates, and a list cannot name a column before it exists.

| Option | Result |
|---|---|
| Hold the backfill until the operator extends the list | The table is altered before the refusal, and `apply` fails in the ordinary case |
| Update every row again when a list gains the column | Right in any order, but a second backfill, and an unchanged out-of-line value is not sent. It must end before the fence, when the coordinator makes no calls for the table. Not built. |
| Accept every publication | A subscriber that lacks the column stops, for all its tables. That was refused before. |
| Refuse only if a logical slot exists | A connector that accepts any column has a slot too, with the same plugin |
| **Send the column from the transaction that adds it, once the publication's comment says that the subscribers have it** | Chosen |

The publisher cannot see a subscriber's columns, so someone must state them. The comment is stored with the publication, is in every dump, and can be written only by its owner.
A publication of all tables or of a schema needs none: it sends even new tables, so its consumers already follow DDL. A list is extended only by the named columns, because it may exist to withhold the others.

The comment also makes the contract's check stateless. A list that has a new column which the comment lacks was extended by someone else, after the backfill. That covers the changes that 0.3.0 began, without a field in their plans.

**The same kind.** A publication without `update` misses the backfill, and one with `update` makes it fail on a table without a replica identity. A table that a subscription fills is never converted, because
the trigger skips replication workers. All are refused before the change starts. Mapped columns follow the same rules. These refusals are skipped when a live change is repeated after a restore, because all SQL waits for that.

**Second attempt.** The fix considered only the adding of a column. An independent tester (a model) followed the documented steps through the drop:

- `subscriber-full-identity`: a subscriber without a key compares every column of its own with the old row, and takes an unsent one for NULL. After the contract it skipped each update and delete without an error.
- `subscriber-renamed-identity`: the contract moved the identity to the new column, and the subscriber's worker stopped.

| Option | Result |
|---|---|
| Tell the operator to drop the subscriber's column | No time is right: it needs the column for the last change before the contract, and must lack it for the first one after. |
| Set the column to NULL in every row before the drop | Needs no operator for `FULL`, but is a second backfill, against `NOT NULL` and the conversion. It does not help an index. Not built. |
| Hold only if the publisher has no primary key | The subscriber's key decides, and the publisher cannot see it. |
| Refuse the change | The subscriber may need the new column, and its backfill, to get a key without the old one. |
| **Hold the drop while the published identity has the column; with `FULL`, until the comment names another key of the subscribers** | Chosen. `FULL` sends both keys, so it is also the way to replace an index without a stop. |

One rule covers the contract, the rollback, the removal of a failed attempt, and mapped columns. It costs a consumer that wants `FULL` only for the old values one comment.

`subscriber-keeps-rolled-back-values`: the backfill skips a row whose new values are all NULL, so a subscriber kept what it had from a rolled-back attempt. A contracted column whose name returns has the same effect.
Updating every row of every published table would make the most common change, a nullable column, rewrite the table. Instead each drop of a published column is recorded in `removed_published_columns`, and only a column of such a name gets the full backfill.
It has one pass, because nothing marks a row whose NULL was sent. Selecting rows by the age of `xmin` was rejected: the transaction that adds the column gets its ID before its lock, and a frozen row's ID wraps around.

**Mapped columns** had no such record. Their conversion updates every row, but builds use the column from the expand step on, so a subscriber showed the former values until the backfill's end.

| Option | Result |
|---|---|
| Update every row before the expand step | A second backfill, inside a step's confirmation, without a budget. Not built. |
| Set the column to NULL in the rollback's conversion | Free for a rollback, but each write would have to do it too, and it does not help a contracted column. Not built. |
| A statement in the publication's comment | It stays there, and would also cover the next rollback |
| **Record the drop, and refuse the name until the operator has cleared the subscribers and deleted the record** | Chosen. A column that was NULL in every row is not recorded, so a change that is rolled back before its switch can be repeated as before |

A published column that is obsolete but not yet dropped is refused too, because the expand step would drop and add it in one transaction. A drop by an earlier release has no record.

**What stays.** A column that is added to a list after its change has ended has no earlier values at the subscriber, as with any column.

**A publication of all tables that precedes the adoption,** which is the usual order, refused the creation of the schema `phasegate`, and its advice to list the tables cannot be followed in place. The first case had missed that, because it created the publication afterwards.
A comment now accepts the new tables. Accepting them without one was rejected: a PostgreSQL subscriber would stop at the first heartbeat, and its slot would retain the log until someone noticed.
The first advice for such a subscriber, to load a dump of the schema, failed in a test: the migrations write columns that a later one drops.

**Tests.** `PublicationTest`, with a real subscriber; `ColumnMappingTest.publishesNewColumnsOfReplacedOneFromTheirCreation` and `refusesNameOfDroppedColumnUntilSubscribersHaveClearedIt`.
