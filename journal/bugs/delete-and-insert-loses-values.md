# A `DELETE` and an `INSERT` lost the values that the build cannot see

Found by a review (a model); K4 of the known bugs. Cases: none.

**How it showed.** An old build saved a collection by deleting its rows and inserting them again. The values that the new build had written to those rows were gone.

**Cause.** Every `INSERT` computed the other version's columns anew.

**Fix.** A `DELETE` stores such values in an unlogged table until its transaction ends. An `INSERT` of that transaction gets them if the table has a primary key, and every column
that the writer sees has the same text. The pair then changes nothing for its writer, like an `UPDATE` that writes back what it read.

**What that left.** Keeping more can give a new row the values of another:

- With the key `(order_id, line_number)`, replacing line 2 by another product sends the same statements as changing its quantity. Only the application knows which columns identify the entity.
- After a commit, every build has seen the row's absence, and the deletion may be an erasure. Its values would also have to be stored without a limit.
- Without a primary key, equal rows can be different entities, such as two jobs.

One setting for each row was rejected, because a session never frees a setting's name.

**Cost.** A trigger for each deleted row, unless the change only renames columns without a unique index. For a row with such values, three writes of the unlogged table, one of them at the commit:
a tester (a model) measured 7.5 s instead of 0.1 s for 50,000 such rows on a busy machine.

**Second attempt.** Each row read the statement's text for its version, so a `DELETE` with 30,000 keys took 26 s (`delete-by-key-list-stalls`). A setting now keeps the comment for the statement, which also helps a long `INSERT`.

**Third attempt.** ORMs edit children by deleting and inserting them, so the loss was ordinary. The trigger now identifies a row by its key alone, loads the stored values into `OLD`, and runs the conversion of an `UPDATE`.
One set of rules then decides which hidden values stay. Line 2 with another product keeps them, exactly as it does when an `UPDATE` replaces the product. A unique index on `NOT NULL` columns counts as a key.

| Option for a table without a key | Result |
|---|---|
| Refuse the change in `plan`, unless the declaration accepts the loss | The planned fix. It refuses an added column on every log or event table, from which nothing deletes, and breaks declarations that work in 0.3.0. Not built. |
| Refuse each `INSERT` that follows such a `DELETE` | Fails a collection that is written back with one more element |
| **Match by the visible values, and fail the commit only if a row with a hidden value is left over and a new row was inserted** | Chosen. Only that case cannot be told from an edit. It costs an old build an error, and loses nothing. |

A deleted row without a hidden value is stored too, as an empty entry. Otherwise its reinsertion would count as a new row, and removing one element of a collection would fail.
Duplicates are marked as ambiguous instead of being counted: a counter or a growing array makes the deletion of equal rows quadratic.

Seconds for one `DELETE` of rows without a written value, in three runs on a busy machine:

| | 20,000 rows with a key | 50,000 without |
|---|---|---|
| 0.3.0 | 0.9 to 1.2 | 2.2 to 2.6 |
| A catalog query for each row, and every keyless row stored | 2.3 | 14.4 to 17.1 |
| The key cached for the statement, and 1,000 such rows stored | 1.2 to 1.3 | 3.1 to 3.2 |

A wrong guess: the refusal was first rejected because the case `backfill-enables-partition-trigger` adds a column to a table without a key. That case accepts a refusal.

**Fourth attempt.** An independent tester (a model) reversed the order, as Hibernate's flush does (`keyless-insert-before-delete`, `deferrable-key-insert-before-delete`). The server also runs an unreferenced
`WITH d AS (DELETE ...)` last (`keyless-replacement-in-one-statement`). The third attempt noted a new row only after a `DELETE` had stored one, so these commits lost the value.
Every `INSERT` that no earlier `DELETE` explains now sets the transaction's flag, without a key lookup. A row that an `UPDATE` moves to another partition does not.
With a `DEFERRABLE` key, the `DELETE` of a row with a hidden value fails if the flag is set and another row has its key. That also refuses a duplicate that an `UPDATE` made, in a transaction that inserts some other row.

Giving the value to the row that was already inserted was rejected: it needs an `UPDATE` that the application never sent, after its triggers and `RETURNING` have seen the row. Treating a `DEFERRABLE` key as no key would fail the order that works.

The same tester reinserted a `citext` key in another case (`reinserted-key-in-other-notation`). Keys were compared as text.

| Option | Result |
|---|---|
| The type's hash function for every key | `bigint` folds its halves, and `numeric` ignores the sign, so a row could get another's values. Not built. |
| Search the stored keys with the index's operator | Exact for every type, but a scan of `deleted_rows` takes predicate locks, which the single `INSERT ... ON CONFLICT` avoids. Not built. |
| **A canonical text for the index's operator class** | Chosen: `numeric`, floating point, `interval`, `timestamptz` and `character`, and a 64-bit hash for a string type of an extension or a nondeterministic collation. |

**Fifth attempt.** An array, range, composite or `jsonb` key was still compared as text, so `{1.0}` and `{1.00}` were two rows. `format_canonical_key` now builds the expression recursively from the type.
It keeps what the type's equality keeps: an array's bounds, a range's inclusivity, and the difference between a NULL element and one whose fields are NULL. The text of `jsonb` is canonical except for trailing zeros, which one regular expression removes outside strings.
An index with another operator class than the default, such as `record_image_ops`, is compared as before.

The function changes at `upgrade finalize`, possibly between a transaction's `DELETE` and its `INSERT`. Their keys would then differ even for the same text, so a transaction that has cached a query of the earlier function keeps that notation.
Locking `deleted_rows` in the migration was rejected: a trigger computes its key before it waits for that lock.

**Limit.** After the `DELETE` has committed, nothing links a later row to it.

**Tests.** `HiddenColumnTest`; `ColumnLimitsTest.treatsRowThatLaterTransactionInsertsAsNew`.
