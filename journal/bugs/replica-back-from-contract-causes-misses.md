# A cache replica that resumed after a contract caused misses

Found by an independent tester (a model), area "history": `replica-back-from-contract-causes-misses`. The fix of K7 was incomplete.

**Symptom.** One replica missed some writes. Another was paused and evicted, missed a contract, and resumed. A build without the contracted codec then missed every such entry, although the third replica held it.

**Cause.** The resumed replica reported its unreadable entry as absent, which made a majority for a miss. It took its peers' conversions only when a backfill worker scanned it.

**Fix.** It refuses to read or reserve a cache-only entry of a contracted version that the caller cannot decode, and fetches that entry's conversion. A caller's higher epoch suffices, so this also holds before the fence arrives.
Each raise of the fence starts `ContractedEntrySweeper` if the counts show such entries, and it scans until none remains. An entry is evicted once a peer holds a later write, or all peers have answered without its conversion.

Redis had the same mistake, and took no conversion at all. Its adapter refuses the same commands, and the calling process transfers the conversion. It has no sweep, so an entry that nobody reads stays unconverted on that server.

**Cost.** If one peer is down and the other lacks the key, calls for that key fail until the first returns. They used to miss.

**Tests.** `MissedContractTest`, `RedisCacheTest.reportsNoMissForEntryOfMissedContractAndTakesItsConversion`.
