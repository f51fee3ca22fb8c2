# Merging puts of one PostgreSQL row conflicted until they timed out

- **Found by** a review of the journal (K20). It has no case.
- **Symptom.** Each put that kept another build's fields needed the latest revision, so a hot key admitted one for each round
  trip.
- **Cause.** The adapter stored no digest of the hidden fields.
- **Fix.** A put stores its digest, followed by its revision, at the end of `phasegate_residuals`. A later put may replace a row
  that has the digest it read. Any other write voids it. A table with an application's trigger, which could change those fields,
  keeps the revision check.
- **Cost.** A few bytes in each such row. Updates of one row, and merging puts of two different builds, still conflict and repeat; see [postgres-writer-starves.md](postgres-writer-starves.md).
- **Test.** `HiddenFieldDigestsTest`.
