# Steps, watermarks and the outbox

These decisions were made by finding counterexamples, which are now in `ExactlyOnceTest`.

## Where step names are fingerprinted

The first plan stored the fingerprint in the marker. That detects nothing: a renamed step looks for a
marker under its new name, finds none and runs again. Keying markers by step index fails when a release
reorders steps that are in different shards. Only the message sees every delivery, so a handler declares
its step names and the queue stores their fingerprints with the message. The cost is that a rollback to
a build with fewer steps dead-letters the messages that the newer build left unfinished.

## Computing the watermark

Scanning messages from the oldest unsettled one passes a tombstone for every later message, which is
millions behind one dead letter. Each partition instead keeps bitmaps of 1,024 unsettled sequences, at
one more read and write per settlement batch. Sequences are per queue, because a backlog interleaved
with a live queue would otherwise fill the list of exceptions.

If every partition told every table shard, 300 partitions and 2,000 shards would exchange 600,000
messages a round. The coordinator leader collects and forwards them in 2,300. The bytes still grow with
the product, since each shard has markers of each partition, so the interval grows to hold 2 MB/s.

## Relaying without a codec

Moving an old-version entry from an uncounted table shard to a queue shard that has counted zero would
hide it from the contract. The relay is therefore an ordinary fenced write, and skips entries that do not
have the write version. A held backfill delays such a follow-up, but only if its handler crashed.

## Invalidations while the coordinator is down

The coordinator's leader replays pending invalidations, so a writer that crashes between its commit and its invalidation
leaves the old entry for the whole outage. That cannot break P5, which covers acknowledged writes, because no path
acknowledges a write on the strength of the replay:

- A later put, update or delete of the row invalidates it itself, even if it stores the same value or the row is absent.
- A redelivery finds the marker and invalidates the marker's keys before its step returns.
- A writer whose invalidation fails gets `Unknown`.

The replay only bounds how long the table and the cache disagree about a write that nobody saw acknowledged. Running it on
table nodes would give each of them a cache client and connections to every cache node, so it was left in the coordinator.
`ExactlyOnceTest.invalidatesOnRepeatedWriteWhileCoordinatorIsDown` has the case.
