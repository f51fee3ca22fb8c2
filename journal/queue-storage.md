# The queue's storage and polling

**Problem.** 30 million messages on nodes with 2 GiB, converted as fast as table rows, with 1,500 idle
consumers on hundreds of partitions.

## Layout

Chosen by reasoning; the alternatives were not built.

- State inside the message record would make each delivery rewrite the payload and conflict with the
  backfill. The payload is instead a plain versioned record, converted by the table's code.
- Separate ready, delayed and in-flight indexes need a mover and two keys per message. One schedule,
  ordered by ready time, has one entry per batch until its messages are delivered.
- A seek to the start of the schedule passes every tombstone. Scans run from a stored head to the
  current time.
- `max(stored time, wall clock)` would freeze all leases for 30 days after a 30-day jump is corrected.
  The queue clock adds only the forward differences.

## Polling

A long poll that leases messages over-fetches when it is open on several partitions, and leases to dead
consumers. `awaitMessages` is therefore a hint with no log entry, followed by a receive. A fixed polling
rate grows with consumers times partitions, so a consumer waits 250 ms for each waiter that the last
partition reported. This has not been measured with 1,500 consumers.

## Measurements

Single runs of `old-backlog` reduced to 1 million messages, with all 12 nodes and the applications on 8
shared cores at a load average above 100. They include JIT warm-up, and are no basis for a ratio.

| Stage | Result |
|---|---|
| Load | 11 s |
| Conversion, no traffic | 11.3 s; 56 CPU seconds over all processes |
| Conversion, 700 messages/s | 68 s. The baseline p99 was 86 ms, and the budget throttled the backfill |
| Exactly-once drain, first run | Unfinished after about 240 s, with timeouts |
| Exactly-once drain, after the fixes | 94 s; about 250 us of queue CPU and 270 us of table CPU a message |

The wrong guess was that watermark exceptions would be rare. With 8,000 messages in flight, every
watermark listed hundreds of them or more. The table's profile was dominated by parsing that list in each commit, and
merging it in each pass of 512 marker removals. Three fixes were measured only together: the table keeps
the watermark's bound in its own key, it skips unchanged watermarks, and the collector lags by one round.

At this cost, draining 30 million messages takes about 17,000 CPU seconds. Point reads led the queue's CPU samples.

## A cheaper drain

Each row is one drain of 1.5 million converted messages, with 3 table nodes, 3 queue nodes and the consumer on 4 cores of
a machine with a load average of 60 to 110. The first two ran under a profiler.

| Variant | Time | Core time a message |
|---|---|---|
| a6a52c4 | 214 s | 570 us |
| Leases in runs, with the table's buffered writes and memoized pages (d8bf7e8) | 141 s | 375 us |
| Also scans for receives and acknowledgements, grouped settlements, and marker removal with no point read (598e563) | 93 s | 250 us |

The changes within a row were not measured alone. A queue replica's state machine fell from about 28 to 8 us a message
between the last two rows; at 28, a third was RocksDB point reads.

- A lease is a run of up to 128 messages in the schedule, which a settlement splits. The stored format is unchanged.
- Handlers end in the order of their table shards, so a settlement batch held a few messages of every page. The consumer
  now holds the settlements of a large receive, and the shard removes whole pages.

In a profile of the last variant, the JIT compiler took 40% of the nodes' time. The rest is about 90 us on table nodes, 40
on queue nodes and 30 in the consumer. The roofline of this design is three point reads and four writes in RocksDB on each
of three table replicas, about 55 us. Not built: skipping the request history for commits with a marker would save about a
tenth, but a retry would then leave its follow-ups to the coordinator.

The gain is smaller at full size. On 4096776, with 8 partly shared cores, `old-backlog` drained in 23 minutes at 270 us of
CPU a message, against about 350 before: 162 on table nodes, 69 on queue nodes and 33 in the consumer. With 24 million
receipts stored, about half of a table node's time was RocksDB compaction, and 27% was each commit's three point reads,
which all miss. On a queue node, 17% was the lookup of each acknowledged message among the dead letters, which one scan
could replace. The small runs showed neither cost.

Failure: storing bulk enqueues in pages (0297655, removed in abdbdab). For 4 million messages, the load took 29 and 30 s
with pages and 32 s without, and the conversion 83 and 83 CPU seconds against 86. It also made the scenarios' backlogs unlike
one that grows a message at a time.

## 700 messages a second

At this rate nothing is batched, and the cost is that of each log entry's wakeups, packets and fsync, with cold processor
caches. Entries per message, at 120 messages a second from 10 sessions:

| Variant | Entries |
|---|---|
| a6a52c4 | 2.27 |
| Permits released when their settlement is sent, with the table's paced entries | 2.15 |
| Also granted first to that settlement's partition | 1.95 |

The first comparison of the last two rows showed no difference, and the preference was removed (f9abcff). Both runs had
loaded the same classes. Three queue nodes used 1.8 to 2.1 cores on a6a52c4 and 1.5 to 1.7 on 598e563, a fifth of it for JIT
compilation.

During a conversion on those 4 cores, the enqueue p99 rose from 11 to 160 ms while the cores were saturated. With C1 only it
was 62 ms before and 40 during. Neither run can show whether the p99 limit holds on a quiet machine.

In three differently configured `marketplace` experiments on 32 cores, it did not hold. The enqueue p99 rose from 8.3, 14.0
and 7.1 ms to 15.8, 17.8 and 15.0, and the handler's from 9.3, 20.2 and 8.6 ms to 19.1, 22.5 and 24.8. The table and the cache
were converted at the same time. Queue nodes used 1.4 to 1.6 cores before the change.

## Watermarks behind a backlog

In `old-backlog`, every watermark has its 4,096 exceptions. Merging two by sorting boxed values took about 20 ms of a table
shard's loop for 12 partitions, every 5 s. A single pass cut the table's whole state machine time in that stage from 4.6 to
2.1 CPU seconds in 20 s.

## The full `old-backlog`

It passed on 4096776 with seed 1, the default budget and no manual step: 60.5 million operations, no violation and no
error. On 8 partly shared cores, 29,991,845 messages were converted in 166 s. The enqueue p99 rose from 69 to 152 ms, which
exceeds the limit; the handler's was 127 ms before and 90 during.
