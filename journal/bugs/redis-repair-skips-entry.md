# An idle Redis group never repaired an entry whose write was in transit

A model read it from the code; the test reproduces it.

**Cause.** A repair needs the same entry on both peers, and a pass is repeated only when the first peer's write count has changed. A write that reached the second peer after the pass did not change it.

**Fix.** A pass that finds the second peer behind the first is repeated.

**Cost.** An entry that only the first peer ever receives keeps an idle group scanning, as a busy one does, until it is rewritten or expires.

**Test.** `RedisCacheTest.repairsMissedEntryThatReachesSecondPeerAfterAPass`.

**Rejected by reasoning,** for the entry that a restart loses after 32 other keys of its slot: failing the read instead of missing. Nothing repairs a missed delete, so a deleted key would fail until its next write.
