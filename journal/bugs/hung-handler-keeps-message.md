# A hung handler keeps its message (open)

- **Found by** a model's review of the manual (X27).
- **Symptom.** A handler that never returns keeps its message, and one slot of its consumer, until its process ends. Other messages are still handled.
- **Cause.** A running handler extends its lease (Q5).
- **Why no fix is possible.** At any time, a handler that will never return has done the same as one that is about to. So every limit also takes the message from a slow job, starts that job again beside its first run,
  and at last makes a dead letter of a healthy message, which `QueueConsumerTest.deliversSlowJobOnceAndKeepsHandlingOthers` forbids. Only the application knows a limit, and a handler that throws at its own timeout releases the message.
- **Tests.** `HungHandlerTest.deliversMessageOfHungHandlerAgain` is expected to fail; `deliversMessageAgainOnceItsHandlerTimesOut` passes.
