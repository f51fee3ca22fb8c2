# The cost of converting a cache entry

## The problem

An entry cost 25 us over all processes, half of it on the replicas. Its batch was built as objects by the scan, and serialized once for each of three replicas on the worker's I/O thread.
**All figures are local,** from a shared machine, and count CPU time and allocated bytes.

Wrong guess: the sweep ran on the request threads. It already had its own. What it shares with requests is the heap: at 190,000 entries a second, a replica's 2 GiB went from 20% to 90% full between two collections of ZGC.

## Changes

| Change, by itself | Measured | Before | After |
|---|---|---|---|
| Scans and conversions are packed bytes, serialized once, and parsed on a converter thread | Cores of the worker's I/O thread at 500,000 entries/s | 0.58 | 0.42 |
| | Seconds for 1 million entries on 12 cores | 2.03 | 1.95 |
| A scan reuses its copy of a chunk, and writes from it | Bytes and us for an entry | 1,480; 0.55 | 560; 0.33 |
| A replica stores the envelope's bytes as they arrived | The same, on each replica | 1,270; 1.25 | 650; 1.2 |
| A server does not copy the fields of a bulk request | Bytes, not measured | About 280 | 0 |

A replica also yields its processor every 50 us of a scan or a conversion, between two locks. That was not measured alone.

**Wrong guess: packing would halve the cost.** It gained 4%. An entry still took about 21 us on saturated cores: 7 in the converter, 7 in the three replicas, and the rest in collectors and I/O.
Storing an entry is mostly cache misses in the index and the log, three times over. The later changes were not measured in a cluster.

## Not built

Staging cache entries. It doubles the cache's memory and saves no CPU time. It would shorten only the wait after a rollout in which a worker has the new build early.
