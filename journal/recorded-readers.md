# Readers without the library

**Problem.** In an adoption trial, a Python report's sum went from 200,000 to NULL during a payload change, with no error. In a column change, the contract dropped a column that it was reading.
PostgreSQL records no use of a column, and a `SELECT` fires no trigger, so only a declaration can show such a reader.

| Option | Result (reasoned, except the last) |
|---|---|
| A view for each version, as in pgroll | It cannot run a Java converter, so it solves only columns, which already stay until the contract. The contract would still need to know who uses a view |
| A session for each reader | A monthly job or a BI tool has no process to hold one, and each language would need a client |
| A recorded build with layouts copied from the registry | The reader must be able to name a version before any build has registered it. A layout without a fingerprint would be a candidate for the expand to pin, and would count in the comparison of converters |
| A record of version numbers, apart from the builds | Built (`Readers`). It takes part only in the question whether a service lacks a version |

A reader holds a payload change before the expand, like a recorded build, so that the revert window covers its upgrade too. It also holds the switch, because it can be recorded after the expand.
A proposal needs no special cancellation: its commit plans the step again.

A reader that lacks a stored version is refused. Recording it would promise a protection that it does not have.
