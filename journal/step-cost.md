# The cost of a step for each session

## Problem

With link checks, an expand and a switch took nine rounds where release 0.1.0 took three. With 3,000 sessions on two cores a switch
took 12 to 43 s instead of 2, and 19,700 sessions completed no step. In `marketplace`, each step took about 5 cores for 0.2 to 0.5 s.

These figures are from two saturated cores, with 1,000 sessions, TLS, the C1 compiler and one format of 31 versions. They are single runs.

| Per session | 0.1.0 | 0.3.0 | With the first three changes below |
|---|---|---|---|
| Expand and switch: messages from the leader; bytes | 3.1; 420 | 12.8; 21,900 | 8.9; 8,100 |
| CPU of the leader; of the application, ms | 0.13; 0.08 | 0.84; 0.69 | 0.72; 0.63 |
| Each second that a step waits: messages; bytes | 0; 70 | 5; 8,200 | 3; 240 |
| Coordinators paused for 3 s: new connections; seconds to the next switch | 1.4; 21 | 2.4; 13 | 0.1; 2.1 |
| 3,000 sessions: three switches, s | 2.5, 1.7, 2.3 | 13, 12, 43 | 6.3, 6.2, 7.1 |

## Causes and changes

| Cause | Change |
|---|---|
| Every check repeated the proposed state, also to members that had not reported the previous check | A connection gets a state once, and in a backlog has at most two checks outstanding |
| After one timeout every member called both followers, with TLS handshakes. Load made the leader "slow", so it transferred its leadership and took it back. A late member was probed after 2, 4, 8 ms | A large fleet repeats its first timeout on the same leader. Only its disk or packet loss makes a coordinator slow. A member that answered is probed after 1 s |
| Invalidation replay had a timer for each shard, in each session | One timer |
| A state has every registered version, and was serialized for each session on the Raft thread | Deltas, serialized once, and written by one task for each I/O thread |
| The compatibility check was quadratic in the number of versions | A binary search |
| The completion of the expand and the commit of the switch each had a final check | They share one |
| A session reported an adoption and the check of the same push separately | One report |
| Nearly every batch of reports woke an evaluation, which scanned all members four times | A counter of outstanding reports; the leader awaits the last member in push order, not the first |
| Adopt waited a session timeout for queued writes | 500 ms, unless a database's transactions would fail |
| Probes could take 400 descriptors that reconnecting members needed | They are limited to the descriptors that the members leave |

**A delta names its base by a digest,** not by its epoch. A restored coordinator can give an epoch to another state, and a member can
have its state from a store. A hash of only the registered versions was the first plan; the delta also omits unchanged formats and the cluster's layout.

**The shared check needs no new log command.** The leader appends the completion and the commit together, and the existing rule ignores a commit
while a step is incomplete. Old logs therefore replay unchanged. The check must follow the round's last answer as well as the fence.

**Withholding checks from every member that had not reported** was the first version. A paused process then needs two round trips after it resumes,
and `LargeFleetTest`'s longest step rose to 6.8, 5.2 and 4.6 s for seeds 1 to 3, against a limit of 5 s. Checks are now withheld only in a backlog.

## Local results

`barrier-latency` with 20 changes on 12 cores of a shared machine, one run each. The first changes run while the JIT compilers saturate those cores.

| Switch delay, ms | Changes 1 to 3 | Median of changes 11 to 20 |
|---|---|---|
| The first three changes above | 5,571; 1,152; 609 | 266 |
| All | 7,753; 868; 672 | 175 |

A profile of one expand and switch in a scaled-down `marketplace` had no dominant cost left in the sessions' I/O threads: sending 19%, parsing 13%, applying
deltas 9%, link checks 7%, compatibility 6%. A sixth of their samples were in the interpreter, and the JIT compilers took more CPU time than those threads. A registration's response
therefore has a round with a delta, so that this code is loaded and compiled before a step. That gain is not measured.

## Not built

| Option | Reason |
|---|---|
| Accept a check of 900 ms for any stage shorter than that | 3.8 messages instead of 8.9, and half the CPU time. But a partition that begins while such a stage waits would not block it |
| Count the check that travels with a round as its final one | It saves one round. But the evidence would be older than the last confirmation, which `docs/reference/guarantees.md` excludes |
| Aggregation by followers or relays | The cost was rounds and feedback, and a paused aggregator withholds evidence |
| Leases | A window of 1 s needs renewals at all times, which is the cost of a waiting step for ever |
| One connection for the sessions of a JVM | A real process has one session |
| TLS resumption | A new leader has no tickets, and handshakes are already limited to 64 |

## Consecutive commands

Three `contract` commands made four steps, because the first was proposed before the others arrived. In `marketplace` each step made the JIT compilers of every JVM
take 5 to 7 cores. A delay before each proposal would lengthen every switch, and a new rule for proposing would change the replay of old logs. The leader instead cancels a proposal
that is under 300 ms old if more operations are ready, with the existing command. The gain on real processes is not measured.

## A review's find

The shared check first used the round's age to decide whether the stage was short. A round is repeated when a node is evicted, so a long Fence stage could accept evidence
from up to 100 ms before its end. The longer of the two ages now counts.

## The leader's scans

A round of 19,000 sessions took 330 ms. The guess had been the load generator, whose I/O threads were busy for 126 ms of a round. A profile showed the leader's
one loop instead, of which handling the reports was only 21%. Each evaluation scanned all members five times (35%), and each status four times (34%). Churn causes
100 evaluations a second, and the harness polls the status every 10 ms. `LinkReports` now indexes the members by their latest check, and a status lists at most 1,024 awaited members.

| 19,000 sessions on 20 shared cores, one run of 8 changes each | Switch delay of changes 2 to 8, ms | Of the first | Status and evaluations, share of the loop |
|---|---|---|---|
| Before, with a profiler in the leader and the applications | 1,551 to 2,986, median 2,017 | 13,981 | 70% |
| After, with a profiler in the leader | 1,453 to 1,899, median 1,622 | 4,393 | 23% |

A switch still takes six rounds, and `docs/reference/guarantees.md` requires each: the proposal, the expand and the switch, and a later check before each of three decisions.

## A saturated node

In `cache-overload`, a link check waited for three passes of an interpreted node's one I/O thread: for the push, the peer's answer and the report. A node's connections to the coordinator
and its peer checks now have their own thread. In one run each, a confirmation took 161 to 236 ms instead of 337 to 449, and the seal and contract 4.2 s instead of 6.5.
The fence and the applications' checks still wait for the saturated thread.
