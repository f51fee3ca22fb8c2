# Fairness under overload

## Problem

One session with 10,000 puts of 30 KB in flight delayed another service's 20 puts a second by up to 4.8 s, and caused 33 of them to be refused.
It filled three limits that all senders shared: the listener's memory, the group's pending bytes, and the group's FIFO queue.

## Options

| Option | Result |
|---|---|
| A fixed quota for each session | Not built. It is too small for one bulk writer, or too large for 2,100 sessions |
| Fairness by session only | Not built. A service with 1,500 sessions would get 1,500 shares |
| Evict the largest sender's commands when the queue is full | Not built. Commands that are already in an entry count as pending too, and cannot be evicted |
| A sender may hold a multiple of the free space, and a backlog is served by deficit round robin, by service and then by session | Chosen. Both take constant time |

The capacity is 1.5 times the former limit, so a single session is refused at the same point as before. Without a backlog the queue stays
FIFO, which keeps the ordinary path as it was. A request names its service by a hash in its header, at a cost of 5 bytes.

The transport does not parse headers, so it divides memory and a cache node's I/O time by connection. Behind a relay, a cache node therefore sees
one sender.

`ExhaustedNodesTest` floods three table processes. On the earlier nodes, the other service was refused within 10 s of the test's start; now none of its 40 writes is.
