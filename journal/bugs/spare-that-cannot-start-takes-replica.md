# A spare that could not start a replica took its place

An independent tester (a model) found it while checking [the new order of a repair](../derived-readiness.md#the-order-of-a-cache-repair), which had caused it: `spare-that-cannot-start-takes-replica`.

**Symptom.** A spare with too small a heap for `maxMebibytes` was ready, and replaced a paused replica. It never served, and no log had the cause.

**Cause.** The coordinator now logs a replacement before the spare starts its replica, which was the first check of the memory. That exception was lost in a callback.

**Fix.** A spare makes that check at its own start, and exits like a replica. Any later failure to start the replica ends the process with the cause. It holds once the spare runs 0.5.0, and costs nothing.

**Test.** `SpareCacheNodeTest.spareWithTooLittleMemoryRefusesToStart`.
