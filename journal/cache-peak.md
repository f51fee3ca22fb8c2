# The cache at 250,000 writes a second

Unless stated, each figure is from one run on 32 cores that other work shared. The host took 19 to 567 s of CPU time from those runs,
and p99 follows that more than it follows most changes here. CPU time and round counts are the more reliable figures.

## Problem

`cache-peak` fell seconds behind once the new release ran. The suspects were two lower I/O thread counts.

A profile showed cache nodes with both I/O threads saturated, at 8 us for each operation, and clients completing writes after four
and more rounds. A write's second round carries the first token of each replica, so that it does not revoke the tokens of the writes
that it overlaps. But that round starts after two replies. It had no token for the third replica, and revoked every token there.
Under a backlog the writes of a hot key therefore starved, and their further rounds added to the backlog. A rollout starts such a
backlog, because five senders run at once.

## Changes

The rows are cumulative. The first two run a change of 2 million entries. The others have 1 million entries and no change.

| Variant | Commands a write, with repairs | Third rounds | Cores: nodes, senders | Write p50 / p99, ms |
|---|---|---|---|---|
| 5bf98ff | Not counted | | 5.7, 7.5 | 1,081 / 2,392 |
| The lowest possible order in round 2; read all sockets before deciding | Over 2.1 | 18% | 5.0, 7.6 | 3.2 / 16; 537 / 2,245 while migrating |
| An earlier token for the late replica; four I/O threads a node (6ff5866) | 1.52 | 1.4% | 5.8, 7.1 | 2.0 / 8.0 |
| One I/O thread for a sender's three connections (ad4cfa0) | 1.46 | 1.3% | 6.1, 5.2 | 1.0 / 7.5 |

- **An earlier token.** Round 2 now sends the late replica's latest token. That revokes too little to stop a delayed write, so
  the replica does not count towards the majority until it has answered. Alone, with no repair of a superseded write, this took
  `sendsAboutTwoRoundsForEachSetOfHotKey` from 3.13 to 2.25 commands a write.
- **One I/O thread for a group.** A batch and its responses no longer pass between cores. The cost is that one thread bounds a
  process's calls to one group: it is 76% busy at 65,000 a second, two fifths of that in system calls that do not grow with the rate.
- **Eight I/O threads a node.** Connections get threads in turn, and one sender uses half of a thread. With four, a rollout can put
  two senders on one. Not measured alone.
- **No adaptive sizing of the heap.** Each new JVM paused for 55 to 65 ms at about its fifth young collection, and a node's eden then
  shrank through pauses of 10 to 28 ms. With `-XX:-UseAdaptiveSizePolicy` the pauses after the warm-up take 1.3 to 5 ms. `cache-peak`
  also has larger young generations now. Both change the measurement, not the product.

## Result

The load is sustained with the default budget, but **the latency limits are still missed**. Read / write p99 in ms:

| Run | Baseline | Rollout | Migrating | After | Upgrade |
|---|---|---|---|---|---|
| b621318, the whole scenario on an otherwise idle machine, whose host took 111 s | 1.92 / 2.29 | 293 / 315 | 3.04 / 3.21 | 1.43 / 1.94 | 17.8 s |
| 7e082b3, 500,000 entries, until the switch; the host took 41 s | 2.00 / 2.54 | 3.10 / 3.85 | | | |

The first run's stall in the rollout is unexplained, and three other rollouts had no request above 81 ms. In the second run p99 rose
while a new JVM mapped its heap, and while five senders offered 312,000 writes a second.

## Why a write's p99 is above a read's

A write takes a second round if its key was written since the sender's last response. That is 14 to 21% of `marketplace`'s writes,
and 36 to 44% of `cache-peak`'s. A write that is acknowledged after one round must revoke every token, because the replica cannot tell
a concurrent write from a delayed one. Accepting recent tokens would save the round, but make that guarantee depend on a timeout.

## What limits it

| Share of the CPU time at 250,000 writes a second | Node | Sender |
|---|---|---|
| Sleeping, waking and sockets | 28% | 35% |
| Cache misses on the segment's lock, the index and the entry | 30% | |
| Protobuf | 21% | 16% |
| Generating and encoding the values, and starting the calls | | 24% |

At `marketplace`'s rates the first row is half of a node's time, and its nodes still use 3.1 cores and its senders 4.6.
A node allocates 2.5 KB for each command and a sender 6.5 KB for each call, 40% of it copies of the value.

Tried in alternating seconds of one run, and not kept:

- **No coalescing of wakeups on the nodes** saves 9 to 11% of their CPU time, because a thread with one sender otherwise sleeps twice
  for each batch. A node with thousands of senders would be woken for every packet.
- **None on the senders either** lowered the write p50 at peak from 1.1 to 0.7 ms for 8% more CPU time in all. At `marketplace`'s rates
  it gained nothing that the noise did not hide.

Estimated from the profiles and not built: a hand-written parser (15% of a node), prefetching a batch's entries without the locks (18%),
serializing a batch once for three replicas (7% of a sender, but it changes `CacheStore`), and combining the sets of a key in one batch
(14% of the commands).

## The nodes' CPU time after a switch

It had doubled on clusters. Each process converts up to 20 of the entries that it reads each second, and used the backfill's method
for that, which bypasses the relays. At the switch, 2,100 processes therefore began to open TLS connections to 60 nodes, and sent
single records to their background threads. This was found by reading the code. The conversion is now a command of the ordinary batch.
On 21 machines the cache's CPU use then went from 11% to 14% at the switch. The large run was not repeated for this entry.

The sweep costs a node 2 us an entry, on background threads, and was left as it was.

## A step under overload

A call that waited to be retried held its epoch for up to 15 s, so each step of `cache-overload` waited for the session timeout.
Each retry is now a new attempt. The switch delay fell from 6.3 s to 1.4 s for the first format, and was 2.3 s for the other two,
whose contracts took 6.1 s. On seven saturated cores the scenario still fails, with a switch delay of 7.5 s and 617 timeouts:
peer checks share the one I/O thread of an interpreted node.

## A miss after two faults

A read of a cache-only entry misses if replica B has lost its record of the key and C is down. A's entry may have been replaced by a
write that B and C acknowledged, and no reader can tell. The design permits a miss after an eviction or a restart, and never a
replaced value, so this is not a wrong answer. Copying entries to a restarted replica would shorten that state, but is unsafe while a
write that its earlier incarnation applied is still on its way to a second replica.
