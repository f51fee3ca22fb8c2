# One leader or an aggregation tier

## Problem

The leader has a connection to every member. On 1,000 machines, a zone never reached the leader's machine again after a partition
(`scaling.md`). A large fleet had never completed `barrier-latency`, so it was unknown whether one leader meets the barrier's targets.

## Measurement

One run each, with TLS, on 32 shared cores at a load average of 33 to 48.

| | Before (5bf98ff) | After (33673d2) |
|---|---|---|
| Sessions | 19,500 | 19,700 |
| Switch delay | Not computed: the run was stopped in its fifth change | 1,576 ms, then 486 to 778 ms in six changes |
| Leader's cores between steps | 1.8 to 2.2 | 1.4 to 1.6 |
| Leader's cores, busiest 2 s with steps | 3.4 | 3.1 |
| From killing the leader to the next switch | Not tried | 19 s, with no error |

On an otherwise idle machine, one run of `barrier-latency-19700` on 7e082b3 had a median of 393 ms over 30 changes. The first took
1,190 ms, and no other more than 635 ms.

The earlier failures of this scenario did not recur with enough cores. The leader spends 36% of its time in `send`, 9% in TLS and 8% in
`recv`. Its loop, the one thread that cannot be multiplied, stays below half a core, except for 0.9 after the failover.
The failover is limited by the handshakes, about 1,300 a second.

## Decision

**No tier was built,** so there is no measured comparison. One leader meets the 2 s target, and at 2,100 sessions it uses about one core.
A tier would cost:

- A hop in each direction of every round.
- Evidence: a verdict depends on how the member's own connection closed, and a lost aggregator would make all its members suspects.
- Little reduction in peers at full scale, where the leader still calls 450 store nodes and serves the backfill's workers.

20,000 sessions do not fit this machine's limit of 20,000 open files. The leader needs about 220 for itself.

## Bounds

The cause of the failure on 1,000 machines is still unknown, and these bounds have not run there.

| | Before | After | Source |
|---|---|---|---|
| Probes a second into a partitioned zone | 128 | 8, once each member has had one | The limits, and the probe timeout of 1 s |
| Reconnections a second, when 700 of 2,100 members return | 178 in the first second | At most 95, over 13 s | `ReconnectionTest`, in simulated time |
| Handshakes in progress on a listener | Unlimited | 64 that are younger than 250 ms | Not measured alone |

Only timeouts lengthen a member's backoff. A refused connection or `NOT_LEADER` means an election, which should end quickly.

## Idle cost

A heartbeat woke an I/O thread, the loop and the I/O thread again. Heartbeats now wait up to 20 ms for a batch, and a session with no
latencies to report sends half as many in a fleet of 2,000. Reports share the queue and flush it: a report that overtook a heartbeat
would make the leader drop that heartbeat's statistics.

In `marketplace`, the three coordinators use 0.36 cores instead of 0.6; the two changes were not measured apart. The harness asks for
the status every 10 ms, and a leader with no sessions uses 0.2 cores under it.
