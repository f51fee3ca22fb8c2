# PostgreSQL lacked the limit of 1,024 queues

- **Found by** a review of the code (D6). It has no case.
- **Symptom.** Any number of queues could be created, each of which the coordinator polls.
- **Cause.** Only the built-in queue counted them.
- **Fix.** An enqueue to a new or removed queue counts the others under a lock. An outbox is exempt, because its messages are
  acknowledged.
- **Cost.** One index lookup in each enqueue.
- **Test.** `PostgresQueueTest.refusesQueueBeyondLimitUntilOneIsRemoved`.
