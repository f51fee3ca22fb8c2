# Fast senders stalled a PostgreSQL queue in another database

Found by a model that traced the unexplained CI failure of `EnqueueHistoryTest`, by running it without its senders' sleep of 30 ms.

**Symptom.** With the queue on its own server, the test failed after 181 s (205 s in CI), in the final wait of 2 minutes. Rough local figures from that run, on a saturated machine:

- Six senders committed about 1,300 transactions a second, with two messages each. The relays moved 330 messages a second, and the coordinator alone 160. The outbox grew to 30,083 entries.
- The running consumer handled 12 messages in 18 s, and then got `OVERLOADED: pendingCallCount=20001`. So a healthy process saw an error (P8).
- One step of the change waited 10 s for that process.

**Nothing was lost or repeated.** Both databases of the failed run were started again and compared by key. 18,858 rows in `sent` need 37,716 effects. 31,491 were stored, each once.
Each of the others was among the 6,099 outbox entries and 135 messages, and nothing else was there.

**Cause.** Two, in the outbox's path only. With a shared database the test passed.

1. Each relayed message had a commit of its own. `EnqueueCombiner` merged only consecutive sequences, and an outbox writer numbers the messages of all queues together, so two queues leave no consecutive pair.
   Those commits hold the producer's row and the partition's through their flush, so they run in turn.
2. A commit does not wait for its relays, and nothing limited them. They waited in the queue's foreground pool, ahead of every receive, settlement and lease renewal.

**Fix.** One commit takes up to 128 requests with any sequences, and stores a sequence that occurs twice among them once. `RelayLimiter` runs 128 relays of a session at once, keeps a backlog of 10,000, and leaves
the rest to the coordinator, which relays every entry that remains. No stored format, SQL function or protocol changes, so it holds before the finalization. In the same flood, the outbox then had at most 40 entries
while both servers were up, and the consumer kept its rate.

| Option | Why not |
|---|---|
| The commit waits for its relays | An outage of the queue would stop the table's writers, which the outbox exists to prevent |
| Relays in the background pool | They would starve the backfill, and still count towards the 20,000 pending calls |
| Skip each relay beyond the 128 | The messages of an ordinary large transaction would wait for the coordinator, also while it is down |
| Only the batches | Messages above 32 KiB, or with different delays, share no commit and would still fill the pool. By reasoning; not run |
| One commit for several producers or queues | It needs an order of locks across them. Batches for one producer and queue sufficed |

**Cost.** An enqueue sends its sequences as two arrays, 24 bytes a message. Beyond a backlog of 10,000, a message waits for the coordinator.

**Wrong guesses.** A lost message, a retry delay that had doubled past the timeout, and the handlers exhausting the application's pool. The sampled tables showed no attempt count above 1.

**Tests.** `PostgresQueueTest.sharesCommitAmongRelayedMessagesWhoseSequencesHaveGaps`, `EnqueueCombinerTest` and `RelayLimiterTest`. [flaky-tests.md](../flaky-tests.md) has the change of `EnqueueHistoryTest`.
