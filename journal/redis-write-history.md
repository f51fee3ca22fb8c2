# When a Redis server may forget a write

## Problem

Server B lacks a key that C holds, and A has restarted or is down. Either B missed C's write, or C missed a later delete. B's answer is a bound on the writes that it has applied to the key.
A slot kept 32 records, and dropping one raised the bound of all its other keys. So 33 later keys in the slot made a missed write look deleted: the copy to A lost the entry,
and with A down, calls for it failed. Two tests of `RedisCacheTest` were marked as expected to fail.

## Options

| Option | Result |
|---|---|
| Drop a record once all three servers have *that* write | Wrong. The write that the raised bound hides is another one, which B never saw |
| Drop such a record without raising the bound | The reported order would no longer bound the applied writes. A read that got C's old value and B's later reply could return a replaced value |
| Drop records after a complete repair pass | The repair needs both peers, so a server that is down for long would make the other two refuse writes |
| Compare the histories of the servers, without a scan | A record has only a digest, so nothing could tell when a missed entry has expired |
| A Bloom filter of the dropped keys | It has no orders, so it fails for a key that B once held |
| **Keep a record for each key that B has missed, then raise the bound** | Chosen. The bound stays true, so an error in the new code can lose an entry but cannot restore a replaced one. It needs one peer |

The built-in cache does the same when its queue of removals overflows.

## Details of the pass

- The peer first revokes the writes up to the new bounds. Otherwise a delayed write could reach it after the scan had passed the key.
- Reading each entry's order would reset its rank for eviction. The scan compares `PTTL` instead, and reads only the keys that B lacks or that expire earlier on B.
  An older value without a TTL needs no record, because it stays and has its own order.
- A trim is skipped if another has passed its bound, as that of a newer leader can.
- A server that evicts trims by itself. Otherwise its history could displace its entries, and at last the control hash.
- The history keeps its encoding, and only grows longer. So the data of 0.3.0 needs no conversion.

## Cost

A write copies its slot's history, which is now 1 to 2 KiB instead of 1, and up to 28 KiB without a coordinator. After about 15 million distinct keys without a trim, writes of further keys are refused.

## Measurements

Three Redis 7.0 servers, a coordinator and one client with 200 calls in flight shared four cores. One run of each build, so the rates are rough. B missed 400 writes, A was stopped, and a million
other keys with a TTL of 10 s were written. Half of the 400 were then read, and the other half after A's restart. Both runs began with 20,000 entries that 0.3.0 had written, and read all of them at the end.

| | 0.3.0 | With the trim |
|---|---|---|
| Failed reads of 200, with A down | 3 | 0 |
| Lost entries of 200, after A's restart | 4 | 0 |
| Writes/s, three servers | 7,411 | 7,357 |
| Writes/s, A down | 7,384 | 6,589 |
| Longest slot and whole history at the end | 32 records, 15 MiB | 72 records, 24 MiB |

`RedisEquivalenceTest` sends the same random commands to the script and to the built-in replica. It found one difference, which does no harm: the built-in replica grants a slot's first reservation with priority 0 and
writer version 0. Priority 0 only gives up an earlier reservation.

## Table-backed entries under `volatile-lru`

They had no TTL, so they filled such a server, and every `set` failed (`volatile-lru-refuses-sets`). They now have one of 100 years. A TTL of days would add misses for no gain, and
this one exceeds every TTL of a cache-only entry, so the scan above skips them without a read.
