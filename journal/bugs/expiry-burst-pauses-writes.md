# A burst of expiries in a full cache paused writes while a replica was down

Found by an independent tester (a model), area cache, as a regression of [an earlier fix](expiry-burst-loses-entries.md). Case: `expiry-burst-refuses-cache-writes`, with a full cache.

**Cause.** A full segment removed all its expired entries, which filled the queue for the silent peer. That queue shrinks only after a listing of every key, which took 10 s.

**Fix.** Writes wait at three quarters of the queue while all peers answer. Once one is silent they continue in the rest, and a full segment evicts its expired entries, which queues nothing.

| Rejected by reasoning | Why |
|---|---|
| Expire only as much as the write needs | A few large writes need all of it |
| Keep the expired entries | Live ones would be evicted instead |

**Cost.** These evictions count like any other in a full cache: an older entry of their hash slot that this replica missed needs the third replica, and is lost with it.

**Test.** `RemovalSenderTest.expiryBurstInFullCacheLeavesSpaceInQueueOfSilentPeer`.
