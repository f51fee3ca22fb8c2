# A value that the old version cannot represent is refused until the contract (open)

- **Found by** a model's review of the manual (X24).
- **Symptom.** A healthy new build gets `CONVERSION_FAILED` for a row on which `down` throws, or `LIMIT_EXCEEDED` if its residual passes 1 MiB. The write has no effect.
- **Why no fix is possible.** Until the contract a rollback may readmit the old build. If the row were acknowledged, that rollback would have to drop it (P2), show the old build a row that it cannot decode (P1),
  or never end. A message has a fourth choice, which is to wait for another consumer, and takes it. A `down` that returns a placeholder makes the write succeed, since the residual keeps the value.
- **Test.** `MergeLimitsTest.acceptsRowThatTheLiveOldVersionCannotRepresent` is expected to fail.
