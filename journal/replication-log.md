# The shared log, catch-up and failover

All figures are from `ReplicationBenchmark`: three JVMs with 1 GiB heaps and a state machine that
discards commands, on one 32-core virtual machine with one ext4 disk. Other work kept the load
average between 20 and 35 with up to 30% steal time, so latencies varied fivefold between runs.

## One log per node, and no blocking flush

MicroRaft's `flush()` blocks the group's thread. With a log per group, 48 groups need 48 threads and
48 fsyncs. Instead `flush()` does nothing, one thread syncs one log for all groups, and whatever
*depends* on durability waits: outbound votes and acknowledgements, and the task that counts the
leader's copy. The leader's write overlaps replication.

The cost is that small commands share an fsync with bulk ones. With 18 groups saturated by 256 KiB
commands, a small command's p99 was 53-70 ms, against 4-9 ms in the quietest runs without them. The
backfill's budget has to keep the disk below saturation. A second log for bulk commands was not
tried; a group's entries are ordered, so it would help only groups that are not converting.

With 200-byte commands and 256 in flight per group, one of the three nodes committed 113,000-167,000
a second as the leader of six groups, on 1.2-1.7 cores that also followed the other twelve.

| Change | Before | After |
|---|---|---|
| Recycle segment files; bulk MB/s written by each node, alternating runs | 307, 326, 315 | 460, 514, 460 |
| The same; CPU ns per byte on each node | 5.0, 4.7, 4.1 | 3.3, 3.1, 4.0 |
| Zero padding after small batches; median ms of a bare 1 KB write and fdatasync | 2.15, 1.52 | 0.90, 0.52 |
| The same; median ms of a command, alternating runs | 7.6, 1.5, 7.3 | 1.5, 7.5, 5.3 |

The padding's gain end to end is lost in the noise. It stays on the strength of the bare figure.

## Entries leave the heap

MicroRaft keeps its log on the heap, compacts by count, and keeps a tenth of an interval for lagging
followers. Forcing snapshots by bytes would flush RocksDB several times a second, and under load a
large snapshot would be out of date on arrival, every time. So MicroRaft's entries carry no payload
and its snapshots are empty. `FollowerFeed` builds appends from the disk log, retention is by bytes,
and snapshot files are made only on demand.

A refused append reports the follower's commit index, which always matches. That replaces
MicroRaft's one entry per round trip: in simulated time, an election plus 10,000 entries take under
1 s.

An emptied node fetched a 3 GB snapshot in 12 s while its group took 105 MB/s, and was ready 14 s
later. The longest small command took 170 ms, and none failed. That run showed the vote floor rising
with each survey, so that the follower chased it; a replica now keeps the lower floor.

## Failover

Short Raft timeouts would turn each long apply or fsync into an election. So nodes ping each other
on a separate connection, and a suspected leader's timeout is expired by advancing MicroRaft's
clock. The group's own timeout stays at 3 s.

The first run had a request of 1,258 ms after SIGSTOP, although the election ended by 0.7 s. The
likely cause: a refusal without a hint sent the client back to the paused node, with a doubled
timeout. Replicas now hold requests for up to 0.4 s of an election.

| Longest request in ms, 300 ms attempt timeout, alternating runs | Refuse at once | Hold |
|---|---|---|
| SIGSTOP | 627, 621, 661 | 609, 648, 626 |
| SIGKILL | 156, 185, 763 | 263, 196, 139 |

## A MicroRaft defect to avoid

From reading its source: a node restored just below a multiple of the snapshot interval moves the
head of its ring buffer back over entries that it never had. `Engine` picks an interval that avoids
this.
