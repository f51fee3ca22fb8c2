# Recovery from older state

**Problem.** After `trust-disk` on an older disk, counters restarted below values that other stores remembered. 50 of 50 new follow-ups
vanished as duplicates, 20 of 20 cached reads were stale, a contracted version was accepted, and new messages fell behind the inbox watermark.
With the term jump and the monitor removed, 13 of the first 15 cases of `RecoveryTest` fail.

## Design

1. `trust-disk` raises the Raft term to the next multiple of 2^20. A state machine that meets an entry of another multiple than the one it has stored is suspended.
2. The leader polls each table and queue shard once a second. For suspended ones it commits the first epoch of the next generation (a multiple of 1,000,000), and discards all zero counts.
3. When that step is complete, it resumes them. Revisions, outbox and queue sequences and producer IDs continue from generation x 2^48.
4. A suspended coordinator reads every shard's fence, adopts the highest, rebuilds the changes from it and skips two generations.

| Decision | Alternatives | Why |
|---|---|---|
| The term marks the recovery | A flag on the trusted node; a command from the next leader | The next leader may be another replica, and requests that queue during the election would precede the command |
| The coordinator numbers generations | The term's multiple; the wall clock | Trusting one image twice gives the same term twice. The promises use no clock |
| The generation is part of the epoch | A separate field | Sessions ignore lower epochs, so a recovered coordinator needs the jump anyway, and every header then carries the generation |
| Table-backed entries get new keys, in two steps | A purge on each replica; the generation in the entry's revision | A read takes the newest entry of a majority, so one replica that missed a purge would return a lost row. Stamped revisions let the invalidation of an older epoch lose against a newer stamp. New keys need no change in any cache |
| A shard resumes after the step is complete | At the commit | Every other shard then remembers the generation, and no reader uses the old keys. The cost is that one unavailable shard delays the others |
| The history position stays | A jump | Its keys contain the driver's random ID, so a lower position is safe. A client only forgets its cached position |
| Older messages get a delivery count of generation x 2^16 | Leave it | A lost delivery may have committed a step under another key. The jump makes the next delivery fence every table shard, which is slow for a large backlog |
| A recovered coordinator pauses every change | Continue | A lost rollback could be overtaken by a contract |
| A contracted version stays contracted | Make it live again | That would refuse every running build without its codec. The backfill converts such records if a worker has the codec |

The alternatives were reasoned, not built. The data path gains two comparisons per request; that was not measured.

## A restore without `trust-disk`

Replicas that are all restored from images look like a restart. The leader's poll now returns each shard's command sequence, and the leader durably suspends a
shard that has fallen below the sequence that it remembers. The sequence alone misses a busy shard, which passes it again before the poll. The Raft term does not help, because
the restored replicas elect the same numbers again. Each command already carries a random ID of its leader's process, so the shard also reports where that
ID's commands began: in an intact log, never below a sequence that was seen under another ID. This costs one comparison per command, and no log entry in the shard.

A review found that the usual procedure, which stops every node, escaped this, because only the leader's memory had the positions. The leader now logs
the changed ones every 10 s, and a new writer at once. They travel beside an existing command, which an earlier coordinator applies without effect.

## Counters that need no generation

A rewind of the whole cluster repeated message IDs, which outside systems remember as idempotency keys. And before the poll, a restored table's follow-ups
and a restored queue's messages vanished.

| Counter | Now | Rejected by reasoning |
|---|---|---|
| A producer's sequence | Starts at a random multiple of 2^16, which gives 47 bits. Two processes that a restored shard gave one producer ID no longer collide either | A separate nonce needs a column, and leaves that collision |
| The built-in outbox | Its producer ID includes 62 random bits of the leader's process. The queue keeps one record for each shard and such process, forever | A nonce from the relay changes the ID of an entry that the backup holds. One from each client makes the history grow with the clients |
| PostgreSQL's outbox | Resumes at a random offset below 2^47 in its generation | Not needed before the poll, since a started server serves nothing |
| A partition's sequence | Jumps to 128 for each millisecond of the wall clock when the leader's process changes | A random jump: settled ranges cover the gaps, so a new sequence must be above the lost ones, and only a clock or a witness can order them |

The clock only shortens the list of what can fail before the poll. No promise after `trust-disk` or a restart depends on it.

## Wrong guesses

- That only counters in stores mattered. Members remember round and link check IDs, and cache replicas start numbers, all derived from the coordinator's term count. Shards remember
  proposal IDs. A conversion's scan token from the lost state would have skipped its lookups.
- That the first tests were enough. Their images held no pending message. A message that a lost delivery had acknowledged was superseded by the watermark and postponed forever.
  A consumer now acknowledges it.

## Checks

`RandomRecoveryTest` passed 200 seeds. One run with 12 real processes and the CLI recovered the table, the queue, the coordinator, all three, and
an empty coordinator, under one running application. After each: 0 stale reads, 0 repeated revisions, and 50 of 50 messages and follow-ups applied once.

`MalformedRequestTest` sent generated requests of every client method to both stores, for 40 seeds of 300 rounds. None stopped a replica. An injected exception is found in each run.

## Open

- Until the next poll, replicas that are all restored without `trust-disk` have an old fence, repeat revisions and undercount deliveries. Their disks equal
  those of a restart byte for byte, so only a witness outside them can tell, and waiting for one would make a restart depend on the coordinator.
  Revisions could jump by the clock too, but the poll finds a restore by them. So the runbook still requires `trust-disk`.
- If the coordinator, all shards and the cache return to a state from before an earlier recovery, nothing remembers that generation, and it is used again. Message IDs are not.
- The coordinator assumes that at most 4,096 leader changes are lost per skipped generation.
- A recovered queue shard never deletes the records of its earlier producers, at most a million.
