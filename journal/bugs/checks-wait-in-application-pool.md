# Link checks and lease renewals waited in the application's pool

- **Found by** two independent testers (models). Cases: `busy-pool-blocks-steps`, `lease-needs-pool-connection`, `lease-waits-for-lost-primary`.
- **Symptom.** One application with 32 threads on 4 connections was `PARTITIONED`, and no change advanced. With Redis primaries, transactions that held the whole pool and used the cache all failed after 15 s. After the loss of PostgreSQL's machine, the cache returned 20 s later than the table.
- **Cause.** Both checks borrowed a connection like any call. A renewal also had the general timeout of 30 s, and only one may be pending.
- **Fix.** They are one class of call, with a timeout of 5 s and a [reserve](../connection-reserve.md) in front of the pool.
- **Cost.** With Redis primaries the application has one connection less. A busy pool has one less during a step.
- **Tests.** `ConnectionReserveTest`, `BusyPoolTest`.
