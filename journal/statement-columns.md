# A statement sees only its build's columns

## Problem

All live versions share one relation, so the server resolves names, positions and `*` against the union of their columns. Release 0.3.0 searched for single bad forms
([captured names](bugs/added-column-captures-name.md), [positional inserts](bugs/positional-insert-shifts-values.md)) and ran whatever it missed. Each round of testing found further forms.

The measure is a reference database that has only the build's columns. Version 2 drops `fax` from the middle of a table and adds `name`, and another table has both names.
A script is right if its result equals the reference's. The generator favors collisions, and an extra result column counts as wrong, so these are not field rates. PostgreSQL 15.

| Right / error / **wrong** | 57 hard forms | 61 forms of applications | Generated |
|---|---|---|---|
| Release 0.3.0 | 14 / 18 / **25** | 52 / 2 / **7** | 2,613 / 503 / **884** |
| Rejected: views in `search_path` | 39 / 15 / **3** | | 18,784 / 337 / **879** |
| Rejected: views for selected statements | 45 / 12 / **0** | 26 / 31 / **4** | 19,552 / 448 / **0** |
| Prototype: result filter alone | 19 / 18 / **20** | 58 / 2 / **1** | 3,101 / 503 / **396** |
| Prototype: filter and derived tables | 38 / 13 / **6** | 59 / 1 / **1** | 3,905 / 71 / **24** |
| This design | 44 / 13 / **0** | 61 / 0 / **0** | 3,920 / 80 / **0** |

## The two view designs

**Views in `search_path`,** as in pgroll. A schema-qualified name bypasses them. They broke nine forms that worked, among them `GROUP BY` a primary key, `MERGE`, `COPY`, `ON CONFLICT ON CONSTRAINT` and
`pg_get_serial_sequence`. Behind PgBouncer, a session's `search_path` gave 7 of 8 clients a wrong result.

**Views for selected statements.** A router qualified the table with a version's schema if the tokens showed that the layout could matter. It had no wrong result on the forms for which it was written,
and then broke 33 of the 52 application forms that worked: any inner `*` cost the statement its key, its system columns and jOOQ's three-part names. The views also blocked dropping a partition or a column,
missed a column that was added later, appeared in `information_schema`, and became dependencies of users' views. Its statement trigger refused correct `LANGUAGE sql` functions.

## Decision

Find each place where a hidden column can be seen (`Exposures`), and close it with the smallest change that the server accepts (`StatementRewriter`). A statement without an exposure is sent unchanged.

1. An outer `*` and the generated keys need no rewriting. The `ResultSet` omits columns by the origin that the server reports.
2. **Column lists.** `*` and `alias.*` become lists, and a whole row becomes a scalar subquery. The statement still reads the table, so keys, system columns, privileges and write targets work.
   For unqualified names, the server analyzes a text that never runs, in which the table is joined to a row that has each hidden name twice. If it accepts that text, no name is captured.
3. **Derived tables,** only if a name is really captured or no list can be written. The server then resolves everything.
4. If the server rejects that because the statement needs a hidden column, the statement is invalid for its build, and runs unchanged as before. Anything else is refused.

If the server cannot analyze the original either (variables of a block, a table that the string creates, an untyped parameter), the rewritten text runs without a verdict.
Either rewrite is right or fails, so `NameLookup` first removes the names that the catalog can resolve.

A write target needs no test for names: no query encloses it, so a name that its hidden column captures is ambiguous or unknown to the build.

The prototype went to derived tables first, and fell back to the original whenever the server rejected them. That caused its wrong results, and would have failed roles with column privileges
whose names were never captured. The plan was to refuse whole rows of a write target. That would have refused `WHERE items.* IS DISTINCT FROM excluded.*`, so they are rewritten.

The first rewrite by derived tables (80d7c507) failed for two reasons, which are now covered. `GROUP BY` lost its key; here it keeps the table. Copies kept the union's columns while `*` did not;
here `*` stays whole if its target has every column. [A second pass](bugs/narrowed-row-meets-row-type.md) changed which rows and copies are narrowed.

## Options that lost

| Option | Why not |
|---|---|
| Column aliases that rename the hidden columns | They are positional, so a cached text is wrong or fails from the instant of the contract. A list of visible names stays right. |
| Rewriting every outer `*` | It needs the catalog and the server's verdict, misses other connections' DDL for a lease, and cannot reach the driver's `RETURNING *`. |
| A guard in the text that fails if the catalog has changed | It would abort healthy transactions at each contract. |
| Recognizing a copy by its columns alone | An archive table has them too. A copy is also temporary, or has a higher object ID than the conversion trigger. |
| The state as the only list of changes | It forgets a rolled-back or corrected attempt before the columns are dropped. `ChangeTracker` asks the database once in each epoch. |

## Wrong guesses

- A table with column aliases was expected to equal a subquery with them. But its whole row keeps the real field names, which gave 2 wrong results in the first 2,000 scripts.
- The first version never ran a derived table beside a system column, and always needed one for column aliases. On a wider generator, that refused about 55 of 12,000 scripts that had been right unadapted.
  Now the derived table lists the system column where that is equivalent, and aliases matter only if they reach a hidden position. 13 of 8,000 remain. They are views, `NATURAL` joins that the hidden column
  really changes, and system columns beside column aliases.
- Parsing each statement during a change was thought to be free. It cost a statement on an unrelated table 6 microseconds of 19, and a rewritten one 30. Each connection now caches the tagged text.

## Cost

The client's CPU time in microseconds to prepare and run a lookup by key, as the range of three alternating runs of 6,000 on a busy machine:

| Statement | Release 0.3.0 | Without the connection's cache | This design |
|---|---|---|---|
| No table is changing | 17 to 22 | 16 to 22 | The same code |
| On another table | 19 to 23 | 25 to 28 | 14 to 18 |
| On the changing table, with named columns | 19 to 24 | 27 to 28 | 15 to 17 |
| `SELECT *`, filtered | 18 to 23 | 42 to 48 | 23 to 24 |
| A subquery with a hidden name | 21 to 26 | 49 to 52 | 16 to 18 |
| `to_json` of the row | 18 to 26 | 51 to 58 | 17 to 18 |

The first use of a text that needs rewriting costs one catalog query, and one round trip for each verdict, or three in a transaction. The trigger reads the call stack for each inserted row while a column is dropped:
26 to 32 microseconds a row, against 22 to 31 before.

## Checks

- `ReferenceDatabaseTest` has 161 forms and a seeded generator, for a change that drops a column and one that also adds one. Seeds 2 and 3 gave no wrong result in 20,000 scripts.
- 35 operations of Hibernate 6.6 and jOOQ 3.19, for each of two builds, through HikariCP: release 0.3.0 had 30 / 9 / **31**, and this design 70 / 0 / **0**. Most are native queries, chosen to depend on the layout.
- `PreparedStatementChangeTest` covers statements and batches that precede the change, and `BuildStatementsTest` the caches and the positional inserts.

## What stays

The wrapper cannot change SQL that it does not send, the catalog, or the row type. The trigger counts the values of a nested `INSERT` in `PG_CONTEXT`, which has no text for a `LANGUAGE sql` function.
An unqualified name that the target of an `UPDATE` shares with a joined table still fails with `42702`: a target cannot be a subquery, and the wrapper does not know which table has the name.
