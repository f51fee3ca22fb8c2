# A step terminated a commit that was still running (partly fixed)

- **Found by** a model's review of the manual (X34).
- **Symptom.** The commit of a statement of over 50,000 rows failed if a step began meanwhile. It had no effect.
- **Cause.** After 1.5 s the fence terminated every transaction of an older epoch, because its client may be paused.
- **Fix.** It spares a backend that is executing a statement, or waits for the disk, for up to five minutes. Such a backend needs nothing from its client. The fence is reported only
  after that transaction has ended, as before.
- **No fix is possible for the rest.** A backend that waits for its client, a row lock or a standby may do so for as long as a process is paused, and a statement may never end.
  A step cannot complete beside it (P4), so any bound ends some healthy transaction, and without one a paused process blocks every rollback (S1).
- **No bug.** A paused process keeps the row locks of its own SQL, exactly as it does without Phasegate.
- **Cost.** A step, also of a rollback, waits for such a statement.
- **Tests.** `RunningCommitTest.waitsForCommitThatServerIsExecuting`; `waitsForCommitThatItselfWaits` is expected to fail.
