# Deduplicating retries in the table and queue

## Problem

A driver repeats a commit after a timeout. The retry must never apply twice, the history must be bounded,
and a process can be paused for any time, so no clock may decide what is safe to forget.

## Options

- A session per client, as in the Raft dissertation. Every client needs a log entry on every shard before
  its first write, which is clients times shards entries, and sessions need an expiry rule.
- Responses kept for a fixed time. A retry from a paused process is then applied again.
- **Chosen:** the shard counts its deduplicated requests. A request carries a count that the driver saw
  before its first attempt, and the response is stored under that count. The shard deletes old responses
  with one range deletion and refuses any request whose count is that old.

The first two were rejected by reasoning, not built.

## Consequences

- A driver that has not written to a shard for 10 s first reads the count: one more round trip, with no fsync.
- A failed condition is a stored response, not an error. Otherwise a delayed first attempt could succeed
  after its retry had reported a conflict.
- The history is checked before the fence, so `STALE_EPOCH` proves that no attempt took effect.
