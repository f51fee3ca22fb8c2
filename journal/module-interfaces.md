# Interfaces between modules

## Problem

The coordinator, client and backfill must work on built-in stores, PostgreSQL and Redis, and the same
code must run in a deterministic simulator. These were fixed before the modules were written, so they
rest on reasoning, not on measurements.

## Decisions

| Decision | Alternative | Reason |
|---|---|---|
| Store interfaces take the Protobuf messages of the wire protocol | Java records plus a mapping layer | Every field would be written three times, and copied once more per converted row. |
| One exception type with an error code and an "outcome unknown" flag | A refusal field in each response | One error path through transport, drivers and retries. The public API still returns sealed results. |
| Deduplication is checked before the fence | Fence first | Otherwise a write that was applied, timed out and was then refused as stale would be encoded again and applied twice. |
| The quarantine list is in the coordinator | A flag in each store | Five store implementations would each need it. The record stays in place, so its count still blocks the contract. |
| Replicas are consecutive nodes of the cluster file | Random placement | A node has two Raft peers at any cluster size, so heartbeats and peer checks grow linearly. |
| A fourth TLS role, coordinator | Three roles | "Only the coordinator raises fences" cannot be enforced if store nodes share its certificate. |
| A connection counts as closed by the process only after a FIN | Any close | A rejecting firewall resets the connection and refuses the probe, which would look like a crash. |
