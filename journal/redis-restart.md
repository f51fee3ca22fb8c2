# Redis servers that restart or return

## Problem

A rolling restart of three servers lost every cache-only entry. A server that `cluster reconfigure` had removed and added again served
the entries from before. A foreign coordinator could raise a server's fence.

## Decisions

**The coordinator leader copies entries, by the rules of the built-in cache.** The servers cannot call each other. Keeping the
entries of a snapshot was rejected, because it may precede an acknowledged delete.

**A copy is stored only in the write version.** The built-in cache refuses to count while it copies. Here a peer can be down for
long, and the count is then needed for a majority. The price is that a server stays unready until the backfill has converted its peers.

**An exact set of written keys stands beside the Bloom filter during the copy.** A false positive would skip an entry, and the next
restart would lose it: about 0.3% of the entries after a million writes, by calculation.

**A changed cache layout raises the replica map's generation.** A purge by the command was rejected: it cannot reach a server that is
down, and hosts run it independently.

**Each server process has its own script digest.** Reading `INFO` in every call would also notice a restart behind a proxy, but
costs more than the call. A restart empties the script cache, so only a miss needs that check.
