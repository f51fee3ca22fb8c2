# Stragglers at the end of a backfill

## Problem

On 104 machines the last 2% of the rows took 30% of the time. One table machine was at 99% CPU against a median of 63%.
A leader scans, encrypts, packs and replicates each batch, and a follower only applies it, so splitting ranges cannot help.

## Options

| Option | Result |
|---|---|
| More shards than nodes | No gain alone: the slow node still leads its share |
| Followers serve scans | Not built. The leader would still receive, pack and replicate each batch |
| The coordinator moves leaders, by each shard's rate | Not built. It knows neither the leaders nor their machines' load |
| Transfer to the follower with the lowest utilization | Not built. An unthrottled backfill saturates any leader, and a slow node that leads nothing looks idle |
| **Transfer by measured capacity** | Below |

Pings carry each node's CPU utilization, its number of converting groups, and its capacity: the bulk bytes that it committed as a
leader, divided by its utilization. After 6 s above 80%, a node transfers one group if the follower's capacity per group, with that group
added, is 1.2 times its own. The follower must also have 15 points less utilization or 1.5 times the capacity, which excludes most peers
that share the node's processors.

## One machine

`footprint.yaml` with 8 million rows of 140 bytes, unthrottled, without the final read. Each of the three table nodes is pinned to a core,
and two busy loops share the first node's. The runs of one column were simultaneous, on separate cores. Conversion time, in s:

| Shards | Balancer | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| 3 | Off | 49.7 | 59.6 | 55.9 |
| 3 | On | 39.9 | 47.5 | 46.8 |
| 6 | Off | | 58.6 | 54.8 |
| 6 | On | | 43.4 | 42.7 |
| 3, no busy loop | Off | 33.6 | | |
| 3, no busy loop | On | 33.7 | | |

Run 3 is 5d07672, and the others slightly precede it. The balancer gains 16 to 20%, and two shards a node a further 9%.

## What failed

- The first version required the lower utilization, and so waited until a follower's own shard was done. It gained 13 to 16%.
- Transfers reused the preferred leader's rule, which needs the target caught up for ten ticks in a row. A saturated follower rarely is, and
  up to half of the transfers failed. They now start at once. With that defect, 3, 6 and 12 shards took the same time.

## On a cluster

On 105 machines with one shard a node, the conversion had 20 transfers, and the last 2% of the rows took 45 s, or 15% of the time, against 84 s.
That run also kept the adaptive budget, so it does not isolate the balancer.

- The last shards still run at one leader's rate, about 47,000 rows/s. Load moves only among a shard's three nodes, and a CPU test took 0.6 to 1.7 s on the table machines.
- The margin of 1.2 does not always prevent a transfer back. One table shard moved three times in 14 s between two nodes, and one queue partition twice.
