# Enqueue deduplication without a clock

**Problem.** A retried enqueue must never add a message twice, and the history must be bounded. The
`old-backlog` scenario moves the stores' clocks 30 days on, and loads 30 million messages.

**Options.** They were compared by reasoning; only the last was built.

1. Random message IDs, kept for a time window. One extra key and one lookup per message. A clock jump
   empties the window, which either duplicates a retry or refuses a healthy process.
2. IDs with the client's time, and a floor at the newest pruned ID. One client with a fast clock raises
   the floor for all.
3. Client-chosen producer IDs with sequences. Once a producer is pruned, a retry of its first message
   looks like a new producer.
4. Producer IDs that the shard assigns in order. An absent ID is provably expired. The shard keeps one
   record of sequence ranges per producer, so a batch costs one lookup.

**Choice: 4.** A table shard's outbox is one more producer that never expires; its sequences are
consecutive, so its record is normally one range.

**Costs.** One enqueue in 512 takes a second round trip. Applications cannot choose message IDs. All
follow-ups of a table shard go to one queue shard, which is uneven if the table has fewer shards.
