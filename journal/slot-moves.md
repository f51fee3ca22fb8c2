# Moving a Raft slot between nodes

## Problem

A group's replicas were fixed by a formula. A lost node was never rebuilt elsewhere, and in a group of three the next restart of a peer then stopped the shard.
Any design has to keep the [restart rule](restart-rule.md): a disk restored from an old image looks intact, and it also holds an old membership.

## Options

| Option | Result |
|---|---|
| MicroRaft's membership changes: add a learner, promote it, remove the old voter | Not built. With a lost source, the four-voter stage needs all three live replicas. If the target restarts then, neither form of the restart rule can admit it |
| Joint consensus, with source and target acting as one slot | Not built. MicroRaft has no joint quorum, and either half may have to lead |
| Reassign the slot, then let the target join by the restart rule (the first design) | **Loses data**; see below |
| The leader switches by itself once its log is on the other replicas | Not built. A new leader that has not heard of the switch still commits with the source, so the switch needs consensus after all |
| **Fence the source reversibly, then reassign** | Built |

## Why the first design lost data

It treated the reassignment as a restart of the slot with an empty disk. But that uses up the one disk that a group of three may lose.

1. An entry is committed on A and the source. B lags.
2. The coordinator, whose reports are a moment old, logs the assignment.
3. A restarts on an old disk. It surveys B and the target, and neither has the entry.

One fault during a planned move then loses an acknowledged write. With an empty disk, two of three replicas count as damaged, and the group waits for `trust-disk`.
Keeping the source in the surveys only turns the loss into a wait without end, because a former holder cannot lead to spread the entry.

## Decision

The placement has a stage between copying and reassignment, in which the source is a non-voter but still answers surveys. That is the old membership with some messages lost, so entering and leaving the stage
needs no argument. The leader commits an empty entry in it. From then on every committed entry is on a majority without the source, and every later leader has that entry, and with it the placement.
The target reports a *join token* once it has stored the entry, and only the next version may give it the slot. All other conditions that the coordinator checks serve availability only. The test's author of placements ignores them at random.

**The target needs no survey.** Its slot is like a replica that was down, unless the target has forgotten votes that it cast as the holder. Its disk cannot tell, so the token is a random number in its memory, which the placement echoes.
With the restart rule alone, the loss of B between the report and the reassignment would stop the group for good, although two complete replicas live (`MoveTest.targetVotesAtOnceAlthoughPeerIsLostAfterItsReport`).

**MicroRaft sees slots, not nodes,** so a move restarts no leader's engine and causes no election. The target runs its engine under an extra endpoint, because the holder of its future slot may be the leader.

**Placements travel with the messages.** Dropping messages of another version would stall a group at each of a move's four changes. Instead a message carries the placement until the peer has been heard to use it.
The receiver adopts it first, through its log, so the fsync that precedes an acknowledgement covers it. The steady cost is two integers in a message and three map lookups.

**Each assignment has its own directory and log.** A node can miss both the removal of a shard and its return, so no order of deletions is relied on. A directory is deleted only under a placement that is newer than its assignment;
a node that has lost its placement file therefore deletes nothing.

The source's files are deleted at the reassignment, not once the target is ready as first designed: no rule could ever use them again.

The argument is reasoned and simulated, not model-checked.

## What it costs

- While the source is fenced, a group of three needs both other replicas, and the coordinator to undo the fence if one fails.
- Groups of one or two replicas cannot move, since no majority exists without the source.
- While a lost node still holds its slot, a restart of a second replica waits, as before, and so does the repair.

## What the tests found

| Found by | Defect | Fix |
|---|---|---|
| 2 of the first 60 seeds | A peer restarted, and only the fenced source had the entry at its vote floor. The test's author never undid the fence | The author's duty: undo it, and fence only while the others are ready |
| Seed 397, 1 of 1,000 | After its placement file was corrupted, a node never deleted a directory that it had not opened | Every new placement starts a deletion pass |
| Real threads | Writes stalled for up to 300 ms when a quorum needed a new holder, because MicroRaft still awaited the source's answer for that slot | The new holder's feed takes over that request. The median of that first commit, simulated, fell from 180 ms to 3 ms |
| Reading | A target that outlived a restore of all holders told them that their start was confirmed, which skips the coordinator's check for a restore | Only voters pass that on |

Mutations, against the 60 seeds of `RandomFaultTest` that move replicas. The first version of the test checked only the history of requests, and that no former holder answers. It missed most of them, because a loss needs
a lagging peer and a damaged disk within the same few milliseconds. The second adds a fault at each change of placement, and checks directly that a token means a fencing majority.

| Mutation | Failing seeds, first version | Second version |
|---|---|---|
| The source is never fenced | 20 | 34 |
| The target reports a token without the empty entry | 0 | 23 |
| The leader counts a non-voter's acknowledgements | 1 | 21 |
| Messages carry no placement | 0 | 32 |
| A restarted target accepts any token | 0 | 1 |
| A former replica passes for its node's new one | 1 | 0 |
| Surveys pass no placement | 0 | 0 |
| The log does not store the placement | 0 | 0 |

The random test still misses the last three, because another mechanism nearly always brings the placement in time. `MoveTest` has a scenario that fails for each of them, and one for the token.

Without mutations, seeds 0 to 1,559 of the second version pass, with about 110 placements each, as do seeds 0 to 659 without moves.

On real threads, sockets and RocksDB, five nodes in one JVM moved four shards 297 times in 85 s, with 331 snapshots and 66 cancellations, under writes and scans. No request failed, all 64,002 rows were counted,
and no directory or open deleted file remained. A scenario with 1.5 million rows replaced all three table nodes during a backfill, with a killed target, an emptied source and a paused target, and broke no promise.
Its log was still whole, so its targets replayed the log instead of copying a snapshot. That path has no rate limit; it is bounded by the retained log.

## Split votes

The change shifted the simulator's random numbers, and one of the 100 elections of `commitsWithinOneSimulatedSecondOfLosingLeader` took 1,026 ms. The old code had the same tail: both followers lose the leader at once, grant each other's
pre-vote, and split the vote. MicroRaft also grants a pre-vote for the term in which it is itself a candidate. `PreVoteTieBreaker` drops such requests.

| 3,000 simulated kills of a leader, just after start-up | p99 | Longest |
|---|---|---|
| Before | 522 ms | 928 ms |
| The lower slot wins when pre-vote requests cross (the first guess) | 533 ms | 1,026 ms |
| Also, a candidate drops a pre-vote request for its own term | 471 ms | 616 ms |

## Copy rate

A limit of 256 MiB/s (268 MB/s) on each downloading node leaves room above the target of 200 MB/s for the pauses between snapshots. It applies only to non-voters: a voter that needs a snapshot leaves its group without redundancy.

Four hosts in one JVM, over loopback without TLS, on a shared and overloaded machine, copied eight groups of 384 MiB to one target at 251, 249 and 247 MB/s. Their state machine only links files, so this omits RocksDB's
checkpoint and the two checksum passes. A node downloads two snapshots at a time, so one can be verified while the other is copied.

### In a cluster

`node-loss` now reports each repair's bytes and rate, and fails below 200 MB/s or above twice the baseline's p99. Its first run missed both. It had 10 cores of a machine with a baseline p99 of up to 251 ms, and a repair delay of 15 s.

| Lost node | Copied | Time | Rate |
|---|---|---|---|
| Table | 252 MB | 3.5 s | 73 MB/s |
| Queue | 54 MB | 3.2 s | 17 MB/s |

The p99 of enqueues was 692 ms during the repair, against 79 ms. A fifth of the bytes took nearly the same time, so about 3 s do not depend on the size. They were not profiled; the candidates are the
leader's polls, and the stages of moves that run two at a time. The scenario's 3.5 million records are thus too few to reach 200 MB/s, and the rate of a large repair is still unmeasured.
