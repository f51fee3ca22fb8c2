# SQL during a column change: right, or refused

## Problem

A table has the columns of two versions, and the wrapper shows each build its own. Independent testers (models) and a comparison with a reference database found statements that still got a wrong value: 49 of 96 new forms.
Each earlier fix had added a rewrite, and each rewrite had caused a new wrong answer ([narrowed-row-meets-row-type](bugs/narrowed-row-meets-row-type.md)).

## Options

Counts are from a prototype on PostgreSQL 18, and 15 agrees without SQL/JSON.

| Forms | Release 0.4.0 | An allow-list of statements | An allow-list for whole rows (chosen) |
|---|---|---|---|
| 61 of applications and ORMs: refused | 0 | 2 | 0 |
| 192 others: refused / wrong | 20 / 0 | 119 / 1 | 49 / 0 |
| 1,000 generated: refused | 38 | 226 | 53 |
| 96 new: wrong | 49 | 23 | 5 |
| 18 ordinary ones among those: refused | 0 | 9 | 0 |

The allow-list of statements still rested on the parser's "no exposure", so `json_object('k' VALUE p)` and `p.to_json` passed, and it refused staging tables. The server was no better as an oracle:

- `EXPLAIN VERBOSE` reports hidden columns for `count(*)`, and plain `EXPLAIN` rejects parameters.
- A temporary view records no whole row, and accepts no write, parameter or read-only transaction.
- Result metadata has origins only for plain columns.
- `debug_print_parse` misses function results, and writes kilobytes to the server's log for each text.
- Refusing every function of the row type in `plan` blocks documented schemas, and `pg_depend` does not record `%ROWTYPE`.

## Decision

A whole row is narrowed, or is used so that nobody can observe its fields, or its statement is refused (`RowTypeValues`). The five forms that the prototype left wrong are refused too, with no new rewrite:

| Form | Refusal |
|---|---|
| `SELECT get_item(1)` | Always, also if the caller ignores the result |
| `query_to_xml` and its relatives | Always. Searching their argument would be a second parser |
| A row variable of `DO` | Inside any call or cast that is not on the allow-list |
| A function's body | By `plan`, if it returns text, JSON or a record and serializes the row. One that only stores the row, as an audit does, stays |
| A whole-row view that another client creates during the change | By each statement that reads it, also through other views |

The prototype let a narrowed row reach a new table's column or a `record` variable, where the server failed with `42P16` or `42703`. Those get `PG011` now.
No refusal applies to a build that has no hidden column, such as the new build of a change that only adds columns.

`ReferenceDatabaseTest` took any error of a generated script for a refusal. It now accepts only the manual's SQLSTATEs, and also generates rows that pass through subqueries and set operators.

## Cost

During a change, each connection reads the catalog once a minute for each table and function that its statements name, and once a second for each view. Before, it did so only for statements with an asterisk, a row or a hidden name.

## What remains

The parser is still ours, so this is no proof. A function that is created after `plan` is not checked until the contract, and a row that `DO` assigns to a text variable without a cast has every column.

A transaction that deletes a row and inserts its key for another entity inherits the hidden values (`ColumnLimitsTest.givesNoHiddenValueToOtherEntityThatReusesKey`). No rule on the statements can fix that:
an ORM that deletes and reinserts an edited child sends the same two statements, and must keep the values. Dropping them loses data. Refusing fails that ORM's every edit for the whole change, and only the application
could opt in, which would be a new setting. Comparing the visible columns does not help, because an edit changes them too.
