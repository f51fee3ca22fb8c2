# A narrowed row meets the table's row type

## Problem

An independent test of [the rewriting](../statement-columns.md) compared it with release 0.3.0, and found SQL that had been right and no longer was.

| Find | Example | Effect |
|---|---|---|
| A narrowed copy | `CREATE TEMP TABLE staged (LIKE items)`, which a function reads into `items%ROWTYPE` | The email was **stored** as the phone number |
| A narrowed row | `DELETE FROM items i WHERE i IS DISTINCT FROM get_item(1)` | It **deleted** the row that it should keep |
| The same, where the server notices | `CREATE TABLE h AS SELECT i FROM items i`; `format_item(t)` for a WITH query | `42P16`, `42601` or `PG011` |
| No verdict | `GROUP BY i.id ORDER BY name OFFSET ? * ?`; a column that has the table's name | `42803` or `42809` from an unverified text |
| The probe behind PgBouncer | Any statement that needs a verdict, with `prepareThreshold=0` | 4 of 8 correct queries failed |
| `old` and `new` | `UPDATE items ... FROM (...) old RETURNING old.*` | `PG011` |

The first three have one cause. The rewriting assumed that the server rejects a narrowed row where it is wrong. But `record = record` and JSON pass the analysis, PL/pgSQL assigns by position,
and a function's body is not analyzed at all. The generator had missed this, because its only function of the row type was a source in `FROM`.

## Decision

**Nothing that can meet the row type is narrowed.**

- A copy keeps every column, as in 0.3.0, and the process that made it hides the same ones as in the table (`CreationAdapter`). The application then sees two narrow relations, and a function two wide ones.
- The rows of a statement are narrowed together or not at all. `RowUses` accepts a short list of consumers: JSON, text and comparisons. `FullRows` asks the catalog whether a function or relation of the statement
  can have a whole row. A `DO` block is one unit. Only a row that goes straight to the client is narrowed regardless.
- `NameLookup` resolves a name without the server if an inner table or an `ORDER BY` label has it, or if a column has the table's name. Most statements without a verdict then need no rewriting.
  For a name in a subquery below `GROUP BY`, the capture test itself runs: it keeps the key, and fails with `42702` if the name is captured.
- The probe uses the unnamed statement. pgjdbc 42.7.15 omits `QUERY_ONESHOT` in `getMetaData`, though not in `getParameterMetaData`. `42P05` is no verdict, and a result that depends on `42501` is not cached.

## Options that lost

These were judged against the forms of the test, and not built.

| Option | Why not |
|---|---|
| Copies and rows as in 0.3.0 | A positional `INSERT` into a copy and `to_json(row)` would be wrong or refused again. Both are far more common than a comparison with the row type. |
| Narrow a copy if no function names the table | The function, or a `DO` block, can come after the copy. |
| Never narrow a row that is compared | `SELECT md5(i::text)` and a later `WHERE md5(i::text) = ?` would disagree, and that is optimistic locking. |
| Narrow the other operand too | It reaches `get_item(1)`, but not a hash that a function computes or JSON that a trigger has stored. |
| Give the probe the parameters' types | They are known only at execution, and it would not help variables, `$1`, or a table that the string creates. |

One attempt was built and removed: keeping `*` whole in `INSERT INTO items SELECT * FROM staged`, to preserve the hidden values. The conversion trigger refused three forms,
because such an `INSERT` sets another version's column. That direction is narrowed, and gets a column list.

42 further forms, written against this design and run on both releases, found four faults in it: a copy lost its identity after `DROP COLUMN`, a whole `INSERT` of unknown width got the build's column list,
a function shifted the rows of a narrowed `DECLARE CURSOR`, and a derived table still lost the key for a name of a WITH query. Each is now a form of `ReferenceDatabaseTest`.

## Cost

A copy that outlives the change has a stale column, and a view over `*` holds the contract, as in 0.3.0. `f(row)` with a polymorphic function of the user sees every column again, because its body may need the type.

## Rows in `CASE` and in a subquery's column

`RowUses` took both for a use of the row type, so `json_agg(t)` over `(SELECT s.id, i AS item ...) t` had the other version's columns. It now follows a branch to its `CASE`, and a subquery's or WITH query's column
to every use of its label and of that query's rows, of which the strictest counts. It follows one level only, and no column alias, `DISTINCT` or set operator; those rows stay whole as before.

A function's result was not built. It must be evaluated once, which needs a subquery around the call. That changes the meaning of a set-returning function and of an argument such as `count(*)`, and the server rejects only the first.

## What stays

A serialized row has no type, so no rule can tell which version's keys a stored text has. A copy is narrowed if its rows can depend on the hidden columns: with column aliases, a position
at or after such a column, or `DISTINCT` or a set operator on anything but one table with a primary key. Its creation is refused if it omits a column before one of the build's, and
a function names the table and either names the copy or has `EXECUTE` (`CopyReaders`). Refusing every such copy would break forms that work. A function that is created later, or that splits the two names with
another function, still shifts the values.
NULL in place of each hidden column would keep the positions, but that function would then store the NULL.
