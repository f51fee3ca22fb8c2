# The recovery poll hid its errors

- **Found by** a model's review of the code (D9).
- **Symptom.** A shard whose check, suspension or resumption kept failing had no cause in `status` or the log. A call that threw ended its polls for the term.
- **Fix.** From the second failure on, the error is logged and listed under "Store errors", until a poll finds the shard serving. A thrown exception counts as a
  failed poll, also in `SqlTableDriver`.
- **Cost.** None.
- **Test.** `BarrierTest.reportsFailingRecoveryCheckAndKeepsPolling`.
