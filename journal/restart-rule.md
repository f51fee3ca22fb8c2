# Restarted replicas

## Problem

A replica that restarts from an old image has forgotten votes and acknowledgements, and cannot know
it. With the rule replaced by one that never waits, `RestartTest` loses 20 acknowledged writes, and
a deposed leader commits.

## Decision

The replica finds a *vote floor*, the highest term and log position that it may have had, and
behaves in elections as if it still had them. `VoteFloor` filters vote requests in both directions.

**No new ID and no learner.** The starting design had a replica rejoin under a new ID when its log
went backwards or a peer was gone. That takes three membership changes and persistent IDs that can
themselves roll back. It was not built, because both of its reasons could be removed:

- MicroRaft's leader never repairs a log that went backwards. `FollowerFeed` does, under the same
  ID. The leader's stale match index is harmless: the floor covers everything that it counts.
- With a peer gone, a membership change is safe because a majority of the *other* replicas commits
  an entry after the restart. Any entry does that. That majority holds everything that the restarted
  replica acknowledged, and refuses every candidate that it voted for, whose log predates the entry.
  So the leader commits an empty entry, and its position becomes the floor.

This argument is reasoned and tested by simulation, not model-checked.

**Two surveys.** One survey is not atomic; `RestartRecovery` lists the interleaving. It was found by
reasoning, and no test reaches it.

**First boot surveys too.** An image taken before the first start carries the bootstrap mark. The
cost is that a new cluster needs every replica running once.

**Known loss.** An empty or corrupt log is flagged until it has caught up. If a majority is flagged,
the group waits for `trust-disk`. Old images on a majority cannot be detected.

## No exemption for a clean stop

Two cleanly stopped replicas of three wait while the third is down. Three ways to let them serve were examined, and none built:

| Option | Counterexample |
|---|---|
| A marker written at a clean stop | A backup of a stopped node has the marker. One restored disk loses writes |
| Any peer confirms that the marker is of the replica's latest start | A restarts with B's confirmation and they commit. A is restored, B fails, and C, which missed that start, confirms |
| The marker names the one peer that may confirm | Safe with one old disk. But images of both stopped nodes equal their intact disks byte for byte, so they would serve without the writes that C holds and that today's rule recovers |

No rule can tell the last two situations apart from the disks alone, so a clean stop cannot be proved. `trust-disk` is the
operator's statement of it.

A review agreed, and considered a witness outside the disks: the coordinator logs each start of a store node, and confirms that a
marker is of the latest. That is safe only if no node ever votes before its start is logged, so a coordinator outage would keep
every restarted replica out. It also cannot serve the coordinator's own group.

## What the fault tests found

| Found by | Defect | Fix |
|---|---|---|
| 17 of the first 60 seeds | Only a serving leader gave snapshots, but it could not commit its first entry without a follower that needed one | Any leader gives snapshots |
| Seed 2342, 1 of 2,400 | MicroRaft ignores the term in a refused pre-vote. The only electable log was two terms behind, so no election succeeded | Adopt that term |
| Log fuzzer, seed 255 | A gap found at start-up was not recorded, so the next start forgot the data loss | Write a reset record |

After these fixes, seeds 0 to 4,799 pass.

To check the test itself, three safeguards were removed in turn and 60 seeds run. Without the vote
floor 13 failed, without the follower's wait for fsync 14, and without the leader's 7.
