# Placement as coordinator state

## Problem

Placement was one formula over the cluster file's node list, and that list is part of the layout. A fourth table node gave
`CLUSTER_MISMATCH`. A lost replica was never rebuilt, so the next restart of a peer stopped its shards. journal/slot-moves.md has the
Raft side of a move; this entry has the control plane. The first design had only been read, never run.

## Where the node list lives

| Option | Result |
|---|---|
| Drop the node lists from the layout, as first designed | Rejected. The first placement is still the formula's, so two files with different lists give a shard two disjoint groups, and three new nodes on which someone runs `cluster init` form an empty one. It also changes the identity files of three releases |
| `nodes` stays as the initial list, and `addedNodes` is free | Chosen. Old data and old files need no migration. The cost is that a file names initial nodes that have gone |

## The map

| Option | Result |
|---|---|
| One version for the whole map | Rejected on paper. A restored coordinator that runs `node add` before it has heard every node overrides the moves that it has forgotten. Preventing that needs a quorum of every shard before any command, so one dead shard would stop all repairs |
| A version for each entry, merged by maximum | Chosen. Any subset is a map, so a log command, a node's report and a heartbeat's node list use one operation. Recovery has no code of its own: the leader logs whatever a node knows better |

A version is the maximum of the highest one plus 1 and the log's time, so that a restored coordinator stays above what it has lost. The clock
is the second guard: no shard's entry is written before a majority of its holders has reported in this term.

At first an entry's address always overrode the cluster file. Writing the runbook showed the deadlock: after a restore to other machines the
coordinator serves only once it reaches the shards, and `node add` needs a serving coordinator. Now an entry lists the addresses that it
replaces, and overrides only those.

At first every node stored both stores' entries. Since the leader adopts what a node reports, a table node's certificate could then have deleted the queue's
replicas. Now a node gets, and may report, only its own store's entries.

## How processes learn it

| Option | Result |
|---|---|
| The map in each `NOT_LEADER` | Not built. It saves one round trip, but a client whose known replicas have all gone needs a fetch anyway |
| The whole map in heartbeat responses | Rejected by arithmetic: 10,000 shards at 60 bytes, to 2,100 sessions, are 1.2 GB from the leader for each drain |
| Fetch from the node that refuses; only node entries in heartbeats | Chosen. An idle client still knows every node, so it needs no coordinator later |

A client searches outside a shard only when all its replicas are silent. Searching at the first failure would open 2,100 connections to the
coordinator in every failover. A call that succeeds reads one more volatile field than before.

An application takes each node that a relay's link evidence does not name as passed. A relay that did not know a new node yet would therefore
have hidden its partition. The check now carries a hash of the group's node IDs, and a relay with another one refuses. Comparing revisions, the first fix,
was not enough: one side can know a new table node and the other a new queue node.

The leader polls each node for its report, instead of using heartbeats: a move needs reports every 50 ms from four nodes, and sessions do not change.

## Planner

It projects the whole plan, up to 256 moves, and starts those within the limits. Choosing only among targets that are free at the moment would
send a replica to the wrong zone and move it again. From 3 nodes to 15 with 30 shards it makes 72 moves, the minimum, and each node gets 1 to 3 leaders.

The default `shards` stays at 4 for each node, because it is part of the layout of every cluster whose file omits it. The file that `cluster init` writes has 30 and 15.

## Membership and P6

A drain of a silent node moves its replicas but does not finish, because that would evict a node that may be partitioned. A removed node cannot register:
it would block every step once its machine is turned off. `cache replace` evicts the former replica, so a repair uses it with `keeps_members`.

A cache spare offers itself each second, and nothing about it is logged. Once it has started under a lost replica's ID it cannot stop, so any leader finishes
that replacement, even if the node has returned.

## What the random runs found

The first 40 seeds with moves all failed, most of them because the checkers assumed a fixed placement. Three causes were in the product:

| Symptom | Cause |
|---|---|
| An exception in a queue node's timer, 7 of 40 seeds | The check for waiting consumers threw once the shard had left the node, and its waiters were never answered |
| A drain that could never finish, 3 of 100 seeds | Two drains were each checked before the other was applied. The command now names the node revision that it was checked at |
| None; seen while teaching the P7 checker about removed nodes | A node that was drained and added again held replicas before it had registered again, and counted as evicted meanwhile. It now blocks advances like a node that has never registered |

## What the independent tester found

An added node on an empty disk had no replica until the coordinator's next poll, and so was ready. In a coordinator outage, replacing three disks in turn, each time waiting for
`/ready`, lost all 40 rows. My first fix kept only an added node unready until the coordinator had answered. That missed an initial node with shards that had moved to it, and an old disk,
and it stalled the replacement for the whole outage. Now every node asks coordinators and its store's nodes for the map when it starts, and is unready until an informed one has answered.

After a restore to other machines, the map still had the addresses of the original's added nodes. An application whose file did not list them wrote to the original cluster, whose ID and
certificates match. Now a process passes on each entry with the address of its own file, and the leader logs that address once the node answers there.

A store that was restored alone, from before a move, got the newer map and deleted the only copies of its shards. Refusing the map on a directory that is marked as a copy was rejected:
one node on an old disk must catch up unaided, and a volume snapshot has no mark. Now a node that has missed the move of a slot keeps the replica until the coordinator reports a leader on the
shard's new nodes.

After the loss of the coordinators and the drained initial nodes, `trust-disk` made empty shards serve beside the intact moved ones: the recovered leader polled only the members that it knew,
and they answered. It now also asks each of its file's `addedNodes` that its log lacks. journal/moved-shard-recovery.md closes what these two fixes left open.

## A drained node that keeps its shards

Keeping the replicas of a missed move made the small `random-faults` fail every time: a node was killed in its drain, the drain ended without it, and after its restart it waited for a release that a former member never gets.
The simulator had shown the same in two seeds, and its check of readiness had then been changed to skip drained nodes. That was wrong, and is undone. A node that knows from a current map that it was drained is now ready, and still keeps the files.
