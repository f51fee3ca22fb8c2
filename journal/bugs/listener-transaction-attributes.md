# A listener's transaction attributes were ignored

- **Found by** an independent tester (a model), area "spring". Cases: `listener-isolation-ignored`,
  `listener-requires-new-repeats`, `listener-on-repeatable-read-pool`.
- **Symptom.** A SERIALIZABLE listener lost updates, a REQUIRES_NEW listener repeated its effect, and on a REPEATABLE READ pool no
  listener ran.
- **Cause.** The starter begins the transaction, and Spring ignores the attributes of a method that joins one.
- **Fix.** `ListenerTransactions` applies the timeout, the manager and `noRollbackFor`, and sets READ COMMITTED in each
  transaction. It refuses the start for a higher isolation, a propagation that leaves the transaction, and `@Async`. Lowering a
  pool's default silently was rejected, since that loses updates in the same way.
- **Cost.** One round trip for each message.
- **Test.** `StarterTest.refusesListenerThatCannotRunExactlyOnce`, `appliesIsolationAndRollbackRuleOfListener`.
