# Which PostgreSQL successor resumes by itself

## Problem

The loss in an asynchronous failover cannot be avoided, but the cluster accepted it unasked. The rule had to hold before the finalization, so without a new column or function.

## Evidence of a complete successor

| Option | Result |
|---|---|
| It has the last heartbeat | Not enough. An asynchronous standby usually has it, and lacks the second after it. It is kept as a necessary condition |
| `synchronous_standby_names` was set | Not enough. A cascaded or a potential standby inherits that row too |
| Its address or start time matches a standby's | Used before for unnamed standbys. A cascaded standby could match, so it is removed |
| **The heartbeat marks the names for which each commit waits, and the successor finds its own** | Chosen. The mark is one more key in the JSON of `heartbeats.standbys`, which the previous release ignores and drops. A dropped mark only asks the operator |

A standby's copy still calls it synchronous after it was cut off and replaced. The same leader notices the missing heartbeat. For another leader, the heartbeat that drops a mark is logged,
in the field of a standby's departure: both mean that a successor without this heartbeat is not trusted. One heartbeat a minute is logged the same way, so that a new leader tells a backup from a crash.

With `FIRST 1 (a, b)`, `a` counts although `b` can take over at any moment. Refusing it would end the automatic failover of the most common set-up with two standbys, and would not close the window, which a failover tool also opens when it clears the setting.
With `ANY 1 (a, b)` neither counts. The tool promotes the more advanced one, but the coordinator cannot verify that.

## What the refusal does

| Option | Result |
|---|---|
| Begin the generation, and withhold only the resumption | Rejected. The former primary, which has the writes, would be shut out before the operator has decided |
| A new value of `suspension` | Rejected. A process leaves an unchecked server for the next host of its URL, but waits at a suspended one |
| **Fail the poll, as for a former primary** | Chosen. A backup on the same timeline is known only to the leader that saw the later heartbeat, so its row is marked as another server's |

A dump and a logical copy wait too. An operator has made them, but not necessarily for this URL, and a subscriber lags like an asynchronous standby. A crash does not wait, although a snapshot with the last heartbeat looks the same.

## Open

- **A standby that ceases to be synchronous within the last second.** The primary can acknowledge commits without it, and fail before the next heartbeat. No surviving server has a record of that, unless each commit
  asked `pg_stat_replication` after its wait. `SuccessorTest.refusesStandbyThatCeasedToBeSynchronousAfterLastHeartbeat`.
- **A backup of the last minute, restored during a change of the leader.** Logging each heartbeat would shorten that to a second, for two log entries a second in an idle cluster. `newLeaderRefusesRecentBackup`.
- **Clients that no lease or generation reaches** still use a former primary: a role without `USAGE` on the schema, and a command without the coordinator after an accepted loss. Publishing the lease in a function's body,
  as for the identity, would be DDL each second. Refusing such a command would end `phasegate sql` during every coordinator outage. Neither was built.
