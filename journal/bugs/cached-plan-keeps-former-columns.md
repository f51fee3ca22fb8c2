# A cached plan kept the former columns

Found by an independent tester (a model): `jdbc/pooled-function-returns-null-column`, `prepared-function-query-fails-after-contract` and `function-fails-on-open-connection`.

**Symptom.** Behind PgBouncer, the new build read a renamed column as NULL through a function, and wrote that back. Without a pooler, calls failed with `42703` or `42804` for as long as the connection lived.

**Cause.** A plan that scans a function which returns `SETOF products` does not depend on the table, so `ALTER TABLE` does not invalidate it.

**Fix.** Each transaction that adds or drops columns grants the schema `phasegate` to its own owner. That changes no privilege, but updates `pg_namespace`, which invalidates every cached plan of the database.
The driver prepares no `{call f()}` on the server, because it sends it as `SELECT *`.

**Rejected.** Touching the affected functions, as a widening does, needs their ownership and misses prepared statements. Refusing them in `plan` blocks documented schemas.

**Cost.** Every session plans its statements again, twice for each change. A transaction that is open across the DDL can fail once in such a function.

**Test.** `CachedPlanTest`.
