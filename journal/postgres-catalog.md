# Tables with constraints, triggers and related tables

## Problem

The adapter treated an adopted table as a key-value store. A rename set the old column to NULL, which a
foreign key cascaded into another table. The contract dropped UNIQUE and NOT NULL with the column. The
backfill fired `updated_at` triggers, `numeric(8,2)` turned an acknowledged 1.005 into 1.01, a cascade
invalidated nothing, and a view on one table stalled the fence of every format.

## Decisions

**Old columns stay correct until the contract.** The alternative was to refuse every change of a column with a
dependent object. That leaves a plain query wrong, because the catalog does not know about it. Each admitted
build has every live codec, so a put now carries its value in each older version. A conversion needs nothing
extra: it leaves the old columns alone. Only the contract has to refuse.

**Conversions are hidden by a WHEN condition.** `session_replication_role` needs a superuser and disables
foreign keys. `DISABLE TRIGGER` in each batch blocks writers. The condition also tests `pg_trigger_depth()`,
because a cascade that a conversion causes is a real change of the other row.

**The server checks exactness by comparing `to_jsonb(stored)` with the written JSON.** One rule covers scales,
lengths, enums, domains, arrays and composites. Only the types whose JSON form differs between Jackson and the
server have Java code. I first planned to take types from the mapping, but an `ALTER TYPE` under a running
client would then round again, so each write compares a hash of `pg_attribute`.

**Columns that 0.1.0 mapped keep its notation.** The adapter cannot see a field's Java type. But 0.1.0 returned a `bytea` and an `interval`
as the server prints them, which only a string field could read. So a stored definition without the new list marks all of its columns.

**Deferred row triggers record other changes.** Statement triggers with transition tables would copy every row
of a conversion, and miss direct writes to a partition. The row trigger's condition is false for the library's
own puts and conversions, so they queue no event.

**DDL is outside the fence.** Columns are added when the proposal is confirmed, and dropped after the fence is
drained. A step is shared by all formats, so a refusal at confirmation still blocked them; the coordinator now
pauses the refused format and cancels the proposal.

**HikariCP is replaced by Commons Pool.** HikariCP sets `DriverManager`'s login timeout, and opens connections
on one thread, so one stalled login blocked all.

## Wrong guess

I expected `WITH updated AS (UPDATE ...) INSERT ... WHERE NOT EXISTS` to make an update invisible to INSERT
triggers. A test showed that a statement trigger fires for an INSERT of no row. A table with such a trigger now
costs an unconditional put one more round trip, which reads whether the row exists.
