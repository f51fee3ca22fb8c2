# A successor misjudged whether the former primary's lease depends on it

Found by an independent tester (a model) in the [first rules](../postgres-failover.md), before their release. Each case has one silent process.

| Case | Error | Cause |
|---|---|---|
| `direct-standby-waits-after-leader-change` | Outage until `evict`; 0.3.0 served | The last renewal was only in the leader's memory, so the standby's record looked too old |
| `direct-standby-waits-without-conninfo` | The same | Clients used another address of the standby than replication did |
| `slow-clock-hides-departed-standby` | Stale reads, lost writes | The record's age compared the clocks of two servers |
| `backend-crash-forgets-standby` | The same | A crash emptied the unlogged list, while the standby's copy still counted |
| `promotion-without-timeline-skips-wait` | The same | The promotion looked like a crash |

Three of them have one cause: the successor *estimated* whether the primary had forgotten it.

## Has the primary forgotten the standby?

| Option | Outcome |
|---|---|
| Never forget | Already tried: a removed standby stops the traffic in a later coordinator outage |
| A new leader trusts any record | Available, but a standby that left a day ago counts as known |
| Measure the age in heartbeats, and log the count every 10 s like the write positions | No clock, but the logged count lags by as much as the limit itself |
| Forget a standby only after the coordinator has logged that (chosen) | Exact. One log entry for each departure and store |

`heartbeats.standbys` is now the durable list. After 10 s without progress, an entry gets the count of the current heartbeat. The coordinator logs that count, and only
then do the entry and the lease's dependency go. A crash refills the unlogged table from the list. A successor relies on the lease if its heartbeat lists it and is not below
the logged count. That count is one number for all standbys: a healthy one has the heartbeat within its lag.

My first plan decided this once, in the successor's first poll. But a starting coordinator polls before it has applied its log, to detect its own restore. So the successor stores the count
that it inherited, and each poll compares. Departures from a suspended server are not logged, or it would disqualify itself: the list of its former primary departs with its first heartbeat.

The cost is that a removed standby counts for about three more polls.

## Is the successor the listed standby?

Here the two requirements conflict, because PostgreSQL keeps no identity at both ends. `pg_stat_wal_receiver` ends with the promotion, a failover tool can clear the slot name with `primary_conninfo`,
and a cascaded standby receives the same log as a direct one, so nothing that the primary writes separates them. Asking the standbys beforehand needs their addresses, which a virtual IP address hides.
Where the evidence is equal, the failover goes on, as in 0.3.0.

| Evidence | Use |
|---|---|
| `application_name` | Decides if it is set |
| The address | Dropped: a mismatch is ordinary |
| The server started after every listed connection | It is none of them. A direct standby connects milliseconds after its start, so a clock that is slightly ahead would have caused the outage again. The primary bounds the offset from `reply_time` |
| The server has not streamed its last record in this run | A backup, or a standby that restarted. It counts if it has `primary_conninfo`, and lacks at most 10 heartbeats that the leader remembers |

## A server without a timeline

Counting every unclean start as a promotion would make a crash wait for a silent process. Instead a server that has been a streaming standby in this run appends `+` to the stored timeline, so the other rules apply unchanged.

## Not covered

- A cascaded standby without a name, or with a cleared `primary_conninfo`, that started before a direct one last connected. So is a backup with the `primary_conninfo` of a listed standby, if it is recent or the leader is new.
- Without a timeline: a point-in-time recovery, or a restart between the promotion and the first poll, looks like a crash.
- A restore of the coordinator can lose a logged departure.
- The opposite error remains for a direct standby that both restarts and has its `primary_conninfo` cleared: it looks like a backup, and waits for silent processes.

**Tests.** `FailoverTest`, `PrimaryLeaseTest`, `HeartbeatTest`, `FormerServerTest`.
