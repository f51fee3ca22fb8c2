# A handler read the cached row that its own message's transaction had replaced

- **Found by** a review of the manual against the promises (a model), and reproduced by the test below.
- **Cause.** A transaction's message can be delivered before its rows are invalidated. On PostgreSQL it is ready after 50 ms. In every store, the maintenance relays a stalled sender's outbox one poll before it replays the invalidations.
- **Fix.** The handler of such a message reads cached rows from the table (`TableReadScope`). Its producer shows that it came from a transaction, so this needs no new field, and holds before the finalization.

| Option | Result |
|---|---|
| Deliver only after the transaction's pending invalidation is removed | It covers every thread. But the removal is batched for 250 ms, and nothing links the two rows: their `xmin` differs by the savepoint, and a new column would lock `messages` |
| Wait for all older invalidations | Needs no link. Each message would wait for the slowest sender, and one cache group's outage would stop every queue |
| Always use the outbox | Three transactions for a message, and the maintenance's relay still needs the link |
| **Read the table in the handler** | Chosen |

- **Cost.** Each cached read in such a handler is a read of the table. Handlers of other messages use the cache as before.
- **Open.** A thread to which the handler passes work, or the continuation of an asynchronous handler, still uses the cache. The first option would close that.
- **Tests.** `SqlHandlerTest.readsNoEntryThatItsMessageReplaced`, and `otherThreadReadsNoEntryThatItsMessageReplaced`, which is expected to fail.
