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

At this cost, draining 30 million messages takes about 17,000 CPU seconds. Not yet tried: a consumer
receives as soon as one permit is free, so its batches are probably small; and an acknowledgement reads
the payload again to learn its version. Point reads lead the queue's CPU samples.
