# A burst of expiries, and then a rolling restart, loses cache-only entries

Found by an independent tester (a model), area cache. Case: `expiry-burst-then-restart-loses-entries`.

**Cause (read, not traced).** Expiry is lazy, so one write can queue every removal for the peers. Above 65,536, `RemovalSender` discards the queue and raises a bound, which stays until that peer restarts.
A copy then skips the entries below the bound, and reports ready.

**Partial fix.** A peer that answers keeps a queue of up to 1,048,576 removals. Both variants of the case pass since, in four runs.

**Test.** `RemovalSenderTest`.

**Still open, by the code.** A peer that does not answer, or a larger burst, still gets the bound. Two runs with removals during a pause lost nothing, and they may not have reached the limit.

**Not tried.** After a skip, let the peer resynchronize while both holders of an entry still exist.

**Cost.** The queue of a slow peer can use 16 times as much heap.

The same tester found that `cache replace` failed after taking effect if the cluster file had no store sections (`cache-replace-fails-without-layout`). It now uses the discovered layout; that fix has only its case, and no test.
