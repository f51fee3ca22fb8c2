# Bounding the links of a large cluster

## Problem

In the first 1,000-machine run, each application process had a connection to each store node: 330,000 for the web processes
alone. The network lost links, and every request was its own packet, so a one-core machine saturated at 450 to 1,000
operations/s (`scaling.md`).

## Options

Links between machines, for 403 application and converter machines, 450 store nodes and 144 relays. Only the last was built.

| Topology | Links | Why not |
|---|---|---|
| Direct | 181,000 | It failed |
| One relay per application | 65,000 | Each relay calls every node, so the second hop has too little traffic per link to share packets |
| One relay per node | 58,000 | The same on the first hop, and a lost relay takes its nodes with it |
| Both, in two hops | 11,000 | A third hop each way, and each relay has 143 busy links |
| **A grid** of 6 groups of 24 relays | 13,000 | |

In the grid, an application uses one relay of each group, and a relay calls a sixth of the nodes. The replicas of a shard are in
different groups, so a lost relay looks like one lost replica until the process has chosen another. If nodes and relays are
both listed with the zones in rotation, a relay calls only nodes of its own zone.

**Roles.** A relay could have named the caller's role in each request, but every node would then trust every relay with every
role. It connects with the application certificate instead, and serves only that role. The coordinator and the CLI call nodes directly.

**Sessions stay direct,** because a verdict depends on who closed the member's own connection. Peer checks take the relayed path,
so they cover both hops.

**Batching** needed no new message. The I/O loops already sleep for 150 us when busy (`thread-wakeups.md`), and
`batchInterval` lengthens that sleep.

## What each part gains

35 machines with 6,667 cache writes/s, which is 833 for each application machine. One run each, in this order, on the same machines,
before the cache had its own batch request. CPU is the median machine's.

| | Application CPU | Cache node CPU | Relay CPU | Cache write p99 | Switch delay |
|---|---|---|---|---|---|
| Relays, 20 ms | 58% | 20% | 25% | 213 ms | 1.3 s |
| Relays, 5 ms | 78% | 30% | 45% | 100 ms | 1.1 s |
| Relays, no interval | 95% | 61% | 72% | 90 ms | 1.3 s |
| Direct | 85% | 92% | | 90 ms | 1.9 s |

So relays alone only move work off the nodes. The interval buys the headroom, and pays with latency: a call waits for up to four
ticks. That is why both are off by default.

## Wrong guesses

- **"The backfill's bytes will cost a relay 20%."** On 104 machines they saturated the relays, and conversion ran at 20,000 rows/s per
  table core. With `scanRecords` and `convertRecords` sent directly it ran at 40,000, in a build that also had table changes; the 35-machine
  cluster, whose relays were not saturated, ran at about 39,000 with both builds. Bulk loads still use the relays, because a loader calls every shard at once.
- **"The transport's admission limit is enough for a relay."** On 157 machines, 564 operations got `OVERLOADED` from that limit seconds after a cache
  machine lost power. Calls to a silent node stay in a relay until their timeout, and clients repeat them. A relay now holds at most 1,024 calls for each node.
  That cause is inferred from the error and its time; the relays' queues were not observed.
- **"Two relays per group are enough."** On 104 machines, the survivor of a killed relay went from 50% to 98% CPU. Once a cache replica was lost as well, every
  quorum of that shard needed it, and 116,173 operations failed. A group must carry its load with one relay less.
  With three relays per group, the limit above and longer retries of shed cache requests, 110 machines passed the same faults. That run had a quarter of the
  rows and a network with permanent links, so it does not isolate any of the three.

## Spreading a failover

Sizing each group for one relay less wastes half of a group of two. Choosing by load does not help when there is one survivor. So any relay now forwards
to any store node, and a group with fewer than nine relays borrows fallbacks from the others. A larger group borrows none, so the links of a large cluster do not grow.

| 12 relays in 6 groups, one killed | Median relay CPU | Busiest relay | Errors |
|---|---|---|---|
| Within the group (104 machines) | 49 to 54% | 97 to 99% | 116,173 |
| Over eight relays (105 machines) | 52 to 59% | 63 to 65%; 81% with a stale writer | 0 |

Both runs had the same load and faults, but other code changed between them. Two costs: a borrowed relay can carry two replicas of a shard, and under a zone
partition the calls to the lost zone go to relays that cannot deliver them. The median relay was at 58% for the first 10 s of that partition.

- Candidates were tried one at a time, 4 s each. With eight that could outlast an operation, so the next now starts after 750 ms.
- Peer checks shared a node's 1,024 call permits with foreground calls, the likely cause of the failed round on 1,000 machines. Each priority now has its own.
- A relayed channel did not run tasks on its I/O thread, so each cache command was a batch of its own. One local run after the fix showed no clear change.

`relay-faults.yaml` passed at full size on 1e6618e, with 430,244 operations.
