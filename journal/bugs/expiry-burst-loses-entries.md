# Skipped removals, and then a rolling restart, lost cache-only entries

Found by an independent tester (a model), area cache. Cases: `expiry-burst-then-restart-loses-entries`, `expiry-burst-exhausts-cache-heap`.

**Cause.** Above 65,536 queued removals, `RemovalSender` discarded the queue of a peer and raised a bound for each hash slot. The bound also hid live entries that this
replica had missed, until that peer restarted. A copy skipped them, and reported ready. Sequences are per slot, so it hid later writes too.

**Fix.** A peer that answers within 500 ms gets every removal. Before any skip (`SkipPreparer`), the third replica refuses further writes up to the bound and lists its entries.
Each listed key that this replica lacks gets a bound of its own. No answer of a peer can make a bound too low. If the listing is impossible,
the queue is kept, and at its capacity the replica refuses writes.

| Rejected by reasoning | Why |
|---|---|
| Only a longer queue (the first fix) | A silent peer exceeds any length, and a fixed one exhausted small heaps |
| Copying the missing entries | The replica may have promised to refuse those writes, and a copy would make them chosen |
| The silent peer starts empty when it returns | That is a second lost memory beside any restart |
| Listing after the skip | The third replica can restart in between |

A first listing included expired keys, and its lookups queued their removals, which exhausted the heap again.
A burst then still filled the queue during the listing, and stopped writes for 12 s (`expiry-burst-refuses-cache-writes`). So a segment with free space now postpones its expiries behind a backlog.

**Cost.** While a replica is away, its peers list each other's keys once for every 65,536 removals, and the writes in flight at that moment reserve again. The queue can take a sixth of the heap.
A replica that is cut off from both peers, or from one while the other copies, refuses writes when the queue is full.

**Tests.** `CacheCopyTest`, `RemovalSenderTest`, `MemoryLayoutTest`. A write after the skip is protected twice, by the revocation and by the removals that the third replica receives,
so `keepsEntriesThatOneReplicaMissedAfterItSkippedRemovals` fails only without both.

The same tester found that `cache replace` failed after taking effect if the cluster file had no store sections (`cache-replace-fails-without-layout`). It now uses the discovered layout (`CacheCommandsTest`).
