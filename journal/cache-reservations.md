# Reserving the order of a cache write

This replaces the write protocol of [cache-write-order.md](cache-write-order.md).

## Problem

A one-round write took its order from a clock, so a crashed writer's value could outrank later writes. Its merge was
unconditional, so of two concurrent sets by different builds one lost its fields.

## Options

1. **Join concurrent writes on the replicas**, with one order for each writer version. No retries, but readers and Lua would
   splice envelopes, and deletes need exact tombstones. Rejected by reasoning.
2. **Paxos between all writers.** A key with 25,000 sets a second would livelock. Rejected by reasoning.
3. **Paxos between writer versions (chosen).** Writers of one version never refuse each other, and a set ends as soon as a
   majority holds a concurrent set of its version.

## Results

Simulated only; `cache-peak` was not run for this entry. A write now costs at least two commands, one with the value; it cost 1.46.
With two builds sending 25,000 sets a second to one key, a set takes 5.2 commands: 0.8 ms at least, p50 2.2 ms, p99 7.5 ms.

## Wrong guesses

- Starting another round as soon as two reservations differed took 2.94 commands a set on a hot key. Waiting for the third reply takes under 2.5.
- When every applied write cleared the slot's priority, a write starved in 1 of 20 contention runs. Now only the last reserved delete
  clears it, and the backoff reaches 500 ms; the two changes were not tried apart.
- Netty's allocator for chunks counts the memory of abandoned simulated nodes forever, and exhausted the simulator.

## Copying after a restart

It was unsafe while a write that the earlier incarnation had applied could still reach a peer. Peers now refuse writes below the
highest start number that they know, so the highest entry among all peers is current.
