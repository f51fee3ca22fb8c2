# A burst of expiries, and then a rolling restart, loses cache-only entries

Found by an independent tester (a model), area cache. Case: `expiry-burst-then-restart-loses-entries`. **Still open** for a paused replica.

**Cause (read, not traced).** Expiry is lazy, so one write can queue every removal for the peers. Above 65,536, `RemovalSender` discards the queue and raises a bound, which stays until that peer restarts.
A copy then skips the entries below the bound, and reports ready.

**Partial fix.** A peer that answers keeps a queue of up to 1,048,576 removals. That covers `VARIANT=idle`, which has no fault. It has no test besides that variant.

**Not tried.** After a skip, let the peer resynchronize while both holders of an entry still exist.

**Cost.** The queue of a slow peer can use 16 times as much heap.

The same tester found that `cache replace` failed after taking effect if the cluster file had no store sections (`cache-replace-fails-without-layout`). It now uses the discovered layout; this too has only its case.
