# Commits without the library leave replaced rows in the cache for a time (open)

- **Found by** a reader of the documents (a model). It has no case.
- **Symptom.** After a commit with `start_edit` or `phasegate.epoch`, a cached read returns the replaced row until the coordinator's
  next poll. The same holds after `08007`, which acknowledges nothing.
- **Cause.** PostgreSQL acknowledges the commit itself and cannot reach the cache, and a hit does not reach PostgreSQL.
- **Why no fix keeps the documented behaviour.** Right after such a commit returns, a reader and the cache have received the same messages
  as if it had never begun, so the hit is returned in both cases. One of them must therefore hear of it first: either each hit asks
  PostgreSQL, which is no cache, or the commit waits for a process that reaches the cache. The manual lets these clients commit with no
  such process running, and DDL runs no trigger that a role other than a superuser may create. `08007` is the report of a cache
  that could not be reached after the commit, so it promises nothing.
- **Options, none built.** A check of `changed_rows` in each hit would send all cache reads to the database. A commit that waits
  until its keys are blocked needs a way to publish uncommitted keys, such as advisory locks, and a lease for each key on both kinds
  of cache replica; it would also stop those writers during a coordinator outage. A shorter poll only narrows the interval.
- **Test.** `SqlWritersTest.invalidatesEditWithoutLibraryBeforeCommitReturns`, `invalidatesWriteWithEpochBeforeCommitReturns` and
  `servesNoRowThatAnotherClientHasRewritten` are expected to fail. A service that waits for
  `is_invalidated` before it acknowledges is not affected.
