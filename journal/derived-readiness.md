# Readiness is derived, and no repair removes a needed copy

Random faults had shown no loss on the built-in stores, but the runbook's procedures lost [every row](bugs/emptied-node-is-ready-without-data.md) and [most cache entries](bugs/replaced-replica-reports-ready.md).
Each loss followed a flag that an earlier event had set: an empty list of kept shards, `ready` in a PID file, a finished copy, an assumed ID.

## Table and queue

A node computes its readiness on each call, from the newest map that it has seen and its open replicas. It reads whether it has a map before it reads the replicas, so that no map can arrive between the two.

| Option | Result |
|---|---|
| Correct the two instants at which the list of kept shards was cleared | Rejected. It leaves the fenced source and the stale peer's map |
| Require the coordinator's map | Rejected. No node could be restarted during an outage of the coordinator |
| Accept a peer's map only if that peer is itself informed | Rejected. It needs a new field, and the nodes of a whole store would wait for each other |
| A majority of each shard's holders | Chosen. A move leaves `COPYING` only after such a majority has stored its entry |
| Release a kept replica as soon as one present holder has data | Rejected as an automatic rule, because that is no majority. It is what `trust-disk` does |
| Also keep the replica of a cancelled move's target | Rejected. It never had a vote, no procedure can use it, and it would block `--start-empty` |

## Cache

| Option | Result |
|---|---|
| Every peer is unready while any member copies | Rejected. An operator waits for the node that was restarted, which the other rules cover, and each restart would report three unready nodes |
| A replaced node is never ready | Rejected. Its pod would block every rolling update and the disruption budget |
| A replaced node is as ready as its successor | Chosen |
| A first replacement that waits for `cache replace` is unready | Not done. The manual tells operators to wait for it before that command. Its peers are unready if its predecessor is gone |

## The order of a cache repair

The spare used to start under the ID, and its next offer made the coordinator log the replacement. The first plan was to repeat the conditions at that second step.
That fails for an evicted replica: the spare's registration under the ID clears the eviction, so the replica no longer counts as lost, and the repair would be withdrawn and begun for ever.
Binding the assignment to the map's generation would have kept the interval of one second in which the conditions can change.
So the coordinator now decides and logs in one step, and an offer only reads the result. Spares of 0.4.0 need no change for that.

A replica can still restart while the spare copies. That is a second fault, and the silent replica is then outside the map.

## Random sequences of procedures

`RandomRunbookTest` draws eight procedures for each seed: add, drain, repair, replacement of all machines in turn, a lost majority with `trust-disk`, a rolling restart that outlasts `repairDelay`,
a partition with a restart, a paused spare, and a backup with its restore. Disks return empty or old. The operator acts at the first event after which a node is ready.
With the server code of 0.4.0, 4 of the 12 seeds of the table and the queue failed, and all 12 of the cache: by lost entries, unavailable shards, and spares that never became ready.
It is separate from `RandomRun`, whose fault model keeps a majority by itself and so never follows a readiness signal.
