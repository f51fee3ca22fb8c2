# Column changes for plain SQL

## Problem

With Java converters, a row gets its new columns only after the switch. A new build's own SQL runs long before that: in a trial its
queries on a renamed column found 2 of 20,000 rows. An old build cannot run the new converter, so the conversion has to be in the database.

## How it fits the phases

| Option | Result |
|---|---|
| A mapped format with SQL converters, and a version column in each row | Rejected. Every row has all versions at once, so the column says nothing, and a build would need every live version. |
| A separate state machine and commands | Rejected: a second barrier, admission and audit log. |
| A format whose builds use one version | Chosen. The backfill is the precondition of the expand, the switch admits new builds, and the last old build and the revert window hold the contract. |

The declarations are in the fleet's state, and therefore in the database's fence. The store compares that fence with its table of
changes and takes one step. So a former leader's late call is harmless, and a rollback, a corrected change and a restore need no code of
their own in the coordinator.

A rollback is refused while a build uses the new columns. Waiting for that build instead would leave an operator who changes their mind
no way forward except through the old build.

## Triggers

The prototype ran `down` first and `up` last, and inferred the direction from whether the old value equals `down` of the new one.

- That inference is wrong for a merge. With `first = 'Mary Ann'` and `name = 'Mary Ann Lee'`, setting `first = 'Mary'` looks consistent.
- An application trigger that was rewritten for the new columns read NULL in an old build's write.

One function now converts in both directions twice, and passes the first run's values to the second in a setting. It compares text,
because `json` has no equality and `1.0 = 1.00`. On an enforced table and a busy machine, bulk writes went from 39 to 41 us of server CPU a
row to 53 to 61.

The first version chose every direction before converting, so in a chain version 1's write never reached version 3. A row that moves between
partitions fires the INSERT trigger, which would overwrite its hidden values; the preceding UPDATE and DELETE identify it.

For `ON CONFLICT` on a copied unique index, advisory locks exhausted shared memory in the prototype, and a bounded number of buckets would add
deadlocks. Inserting and deleting a hash in an unlogged table waits like a unique index does; 50,000 values in one statement pass.

## Parsing

The server parses every expression on a temporary copy of the table. A generated column proves that it is immutable and reads one row.
Renaming the columns to markers and printing the expression gives text in which a column can be replaced safely. A tokenizer would confuse
columns with types, collations and operator classes.

## Widening

Even a longer `varchar` changes a result type, which fails each prepared statement once and aborts its transaction. The wrapper prepares
nothing while a widening is pending, and changes its comment so that the driver finds no older statement. `varchar` to `text` is refused,
because PL/pgSQL caches the type of `NEW.column`.

## Locks

The longest single-row write during each DDL step, at a load average of 160 on 32 cores, one run:

| Partitions | Add columns | Add constraints | Attach | Contract |
|---|---|---|---|---|
| None | 3 ms | 6 | 11 | 18 |
| 20 | 53 | 17 | 20 | 33 |
| 200 | 145 | 159 | 223 | 98 |

PostgreSQL adds a column to all partitions in one statement, so the 100 ms limit cannot hold for an unbounded number of them.

## Backfill

In the first version, samples on a busy machine showed 2 of 8 workers active. Two changes followed, whose gains were not measured apart:

- The lock timeout of 5 ms was meant for row locks, but applies to every lock. A test showed it failing a round, which then waited a
  second. It is now 20 ms, and 500 ms in the fallback that skips locked rows.
- Each worker had one slice in a round, so all waited for the slowest. They now take slices from a queue for a second.

[Benchmarks](../docs/benchmarks.md#column-changes) has the result. The whole change gains less than the backfill, because its other stages
take 2.5 to 3.2 s against 1.3 to 1.7 s for hand-written SQL, which has no row check, planning or barrier. Other numbers of passes, and a
table larger than memory, were not tried.

## Refusals that prevent loss

A review found three losses by reasoning; `ColumnLossTest` covers them.

- A partition attached after the backfill kept its values only in the old columns. The contract now scans for values that `down` does
  not restore. Converting such rows automatically was rejected, because either column set may be the correct one. The scan's cost is
  not measured.
- A lossy `up` was only counted. The row check now refuses it unless the column is declared with `dropColumnAcceptingLoss`, and the
  contract's scan covers later writes.
- A trigger cannot distinguish a volatile default from an inserted value, so the planner refuses such a column. The trigger evaluates
  an altered default, but only for a value that differs from the planned one.
