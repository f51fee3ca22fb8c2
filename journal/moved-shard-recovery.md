# No moved shard starts empty

## Problem

Two losses remained after the first tests of replica moves, and both came from taking an absence for a fact.

1. A table was restored without the coordinator. A shard had left a node and returned, so the map still named that node. The node deleted the restored replica, which had an older assignment, and opened an empty one.
2. The coordinators' disks were lost, and `trust-disk` ran on empty drained nodes. Their shards served under the first placement, and lost their writes once an added node answered.

## Rule

Data is given up, and emptiness is accepted, only on evidence.

| Decision | Evidence before | Evidence now |
|---|---|---|
| A node deletes a replica whose move it has missed | The map still names the node, or the shard has a leader elsewhere | A majority of the present assignments reports a whole log |
| A recovered shard resumes | The coordinator reaches its leader | That leader also has the coordinator's map, and its replica is in it |
| `trust-disk` starts a shard of which no answering replica has a log | None | `--start-empty`, and every node of the store answers with the same placement |

| Option | Result |
|---|---|
| Keep the leader as the evidence, and only compare assignments | Rejected on paper. One old disk and a restart of both peers deadlock: the peers wait for that node's report, and it waits for their leader. `MovedShardRecoveryTest` has the case |
| One holder with data as the evidence | Rejected. It can be the replica that lagged at the backup, and two better copies would be deleted before anyone has accepted a loss |
| The nodes' answers alone, with no flag | Rejected. If the operator's file lacks `addedNodes` and the coordinator has lost its log, nothing in the cluster knows of the move. Only the operator can state that all copies are lost |
| Give the shard back to the restored assignments | Not built. It would make such a restore work instead of refusing it, but needs a placement that is no successor of the current one |

The first version failed its own test twice, and both times the evidence was older than the restore. The leader's cached reports of the *other* nodes still said that they had data, and it listed
every shard of the node's own stale report as released. Now a report counts only if it arrived after the keeping node had returned, and only an assignment that was reported as outdated is released.
The former evidence, a reported leader, had the same race.

Real processes showed the third decision. `trust-disk` answered that no replica was waiting: the three kept replicas had formed a group under their old placement, at the addresses of the new one.
The coordinator would have resumed it, and its writes would have been deleted with it once the present holders had data.

Seed 41 of `RandomMoveRunTest` then left a drained node on an empty disk unready for good. A peer had answered first, with a map from before the drain's end, and the coordinator polls no drained node.
A node that keeps a shard now goes on asking until it is polled or knows that it was drained.

## A restored coordinator and a reassignment that it has forgotten

The lead was real, by this argument; no run has shown the loss itself.

1. The coordinator logs `JOINING`, and only the target hears of it. The coordinator is restored, and finds `FENCING` on all holders.
2. It undoes the fence with a higher version. Meanwhile the target passes `JOINING` to one holder, with its messages.
3. The target and that holder form a quorum, and so do the source and the other holder.

Waiting for the target before every undo would stop a group whenever a target dies. Reissuing `FENCING` first needs both other holders, whose failure is the usual reason for an undo.
So the coordinator stores the first version after its recovery, and only an older unfinished move waits for a report or an eviction of each of its nodes.

### When only a log has it

That rule still lost writes, which `MovedShardRecoveryTest.restoredCoordinatorKeepsReassignmentThatOnlyALogHas` showed in all four of its cases.
The target passes `JOINING` to one holder's log, commits with it, and is evicted or emptied. No map has the reassignment, so the coordinator undid the fence, and the source and the other holder served without those writes.

| Change | Cases that still lose writes |
|---|---|
| None | 4 |
| A node's report also has each entry that its replica has from a peer, and the coordinator adopts it like one of a map | 2: the holder had reported before it learned the entry, and was then silent |
| Also, a report counts only if it was requested after the latest return or eviction of each node of the move | 0 |

| Option | Why not |
|---|---|
| Create no version while a replica reports a higher one | Safe, but the coordinator never learns the entry, so the lost target is never repaired |
| The node stores such entries in its own map | A source would delete its files on a peer's word |
| Reissue `FENCING`, and undo it after a commit under it | Only the target reports that commit |

The report's field existed, and an earlier coordinator adopts its entries too, so this needs no cluster version. The source of a `JOINING` entry is not in the log, and is taken from the node's older entry.

**Not covered.** If the target and that holder both lose their disks, a majority is lost and nothing records the reassignment, so the shard continues without `trust-disk`.
And coordinators that are restored from unmarked volume snapshots, with no lost epoch, begin no recovery and so await no node. Awaiting them after every restart
would stop a fenced group until a dead target is evicted. Neither case was run.

## Advice

A replica that waited for a peer always named `trust-disk`, also if the peer ran with another release or authority. Failures that only a running process can cause now replace that advice by their reason.
They keep the code `UNAVAILABLE`, since clients must try another replica, so the transport marks them in the message.

## On real processes

Each case had one coordinator, three initial and three added table nodes, and 40 rows.

| Case | Result |
|---|---|
| A backup with moved shards runs at other addresses beside the original; the application's file has no `addedNodes` | Its writes reached only the copy |
| Three disks are replaced in turn, each after readiness, with no coordinator | 40 rows |
| The coordinator's disk is lost, and the drained nodes start empty while the added ones are down | `trust-disk` is refused, with and without `--start-empty`. 40 rows once they return |
| The table alone is restored after its shards left and returned | All three nodes keep them. 40 rows after the restore with the coordinator |
| Every table disk is lost | `--start-empty` starts it |
| A peer runs 0.3.0, or has another authority | The unready reason names that, and not `trust-disk` |

## Checkers that the moves had changed

| File | Verdict |
|---|---|
| `HealthModel` | Equal without moves. With them it excuses a fenced source, as documented, and a node whose map lags |
| `PartitionChecker` | Equal without moves. It excuses only links that a move has ended |
| `NodeFaults` | Eased twice, and restored. A damaged node also had to know the newest map before the next disk was damaged, which hid the ready empty node that a tester later found. A full disk no longer reported 0 free bytes |
| `CertificateRolesTest` | Eased: nothing showed that a sender without a slot is ignored. `RestartTest` now does |
| `LeaderRoutingTest` | Eased: `UNAVAILABLE` also results from forwarding to an unreachable host. It now checks the reason |
| `ShardMoveTest` | Its invalid map had moved to another slot. It now has both slots |
| `FenceTest` | The removed test covered a function that is gone. No test covers 128 stalled outbox writers, which nothing terminates |
