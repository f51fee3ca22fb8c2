# A named job can skip a row that is created while it runs (a limit)

- **Found by** a model's review of the manual (X29). Test: `RecordPassTest.jobSkipsRowsThatAreCreatedBehindItsScan`.
- **Cause.** A job scans each shard once, in key order.
- **Why no scan can fix it.** A job is finished when its end is logged, which is after its last read, and a row can be created in between. A second scan only moves that gap, and
  scanning until no row is new never ends under steady inserts. Closing it would take refusing inserts at the end, which breaks P8, and the next insert would lack the result anyway.
  So only the writers can give new rows their value, and the manual says to deploy them first. No existing row is skipped.
- **A call with the function's own result** follows from a repeated lease. The row's marker discards that result, so exactly one is stored.
