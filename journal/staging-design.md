# Staging old records: the roofline and a design (not built)

Nothing here is implemented or measured. The fixes for wrong results came first. The inputs are earlier measurements of this project.

## Roofline for 30 million rows of 200 bytes on three replicas

| Resource | Cost of a row | At 1 million rows/s |
|---|---|---|
| CPU: decode, convert, check, encode and compress once, with no residual | 4 us in a prototype without TLS or Raft | 4 cores. Release 0.1.0 takes 19 us, so 19 cores |
| Disk, through the log: about 85 compressed bytes, written twice on each replica | 510 bytes | 510 MB/s |
| Disk, outside the log: written once on each replica | 255 bytes | 255 MB/s |
| A shard's loop: a batch of 192 KiB takes 0.4 to 1.1 ms | | 7 to 20% of the loop of each of 6 shards |

300 MB/s of unrelated writes raised the write p99 1.03 to 3.1 times on the one shared disk, so even the path outside the log is at that disk's limit.

## Design

Version groups already give most of what segments need: their own key prefix, exact counts, and a lookup over all groups of a format.

1. A group gets a *generation*. When staging begins, the format's write generation rises. The old version's groups without residuals are
   then frozen: they only shrink, and later writes go to a new group, which is the overlay.
2. Workers convert the frozen groups into one *hidden* group of the new version. Lookups, cursors and counts ignore it.
3. Every removal from a frozen group also writes a tombstone in the hidden group, whether or not that record is staged yet. A staged batch
   therefore needs no lookup and no range deletion, however long its worker was paused. It is refused only if its range overlaps the staged ranges, or if its
   generation or converter identity is not the current one.
4. A record that fails to convert moves to the overlay, where the present backfill and quarantine handle it.
5. MIGRATED means that the staged ranges cover the shard and the overlay has no old record. A SEAL step precedes the contract. On its fence, a
   shard deletes the frozen groups and makes the hidden one visible, with their count. That takes constant time.
6. A rollback deletes the hidden group, and converts only the overlay.

How the pages reach the replicas is independent of this. They can go through the log first, and as ingested files later, with the log as the route for a
replica that is down.

## Rejected

- **Swapping on the contract's own fence, with no seal.** If the coordinator fails after some shards are fenced, a build with no old codec can start from
  one of them and read an old record from another.
- **Checking each staged batch against recent changes.** That history is local to a replica and short. The unconditional tombstone costs one small write
  at the first update of a frozen row.

## Open

- With generations, a version and its residual versions no longer name one group. The scan token must carry the sources of a span replacement.
- The overlay grows for as long as staging is held, for example through a revert window, and is converted in place after the switch.
