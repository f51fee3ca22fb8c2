# Network buffers took the memory of a cache's entries

- **Found by** an independent tester (a model). Cases: `cache-allocation-failure-breaks-index`, `cache-direct-memory-outage`.
- **Symptom.** With the least direct memory that the manual permits, a full cache failed almost every call for good while `/ready` answered 200, and logged index errors. 200 reads of one 500 kB entry stalled all replicas for 20 s.
- **Cause.** Entries and Netty's buffers shared the JVM's limit. The start-up check allowed 32 MiB for the buffers, which take 74 to 97 MiB, and one batch's response could have 32 MiB.
  A failed `allocateDirect` sleeps for half a second on the I/O thread, and then threw in the middle of a compaction, whose chunk had already left the ring.
- **Fix.**
  - Two options in `jvm.options` make Netty allocate with its own counter. So the buffers cannot take the entries' memory, and a failed allocation throws at once. The response then gets `OVERLOADED`.
  - A batch's replies end after 4 MiB. The client already repeated refused calls.
  - A replica that still cannot allocate a chunk exits, instead of continuing with a broken index.
- **Rejected.**
  - Demanding more spare memory at the start refuses installations that work today, and no constant bounds the pooled buffers.
  - Chunks outside the limit need a `ByteBuffer` on foreign memory, which Java 17 has no API for.
  - Allocating all chunks at the start does not fit entries above 64 KiB, which get a chunk of their own size.
  - Evicting after a failed allocation still pays the half second, and every caller would have to undo half a change.
- **Cost.** A node can now take about 100 MiB more than its heap and `MaxDirectMemorySize` together, where it stalled before. `jvm_buffer_memory_used_bytes` no longer includes the network buffers.
  A burst of reads of large entries takes more round trips.
- **Tests.** `NetworkMemoryTest`, `ChunkPoolTest`, `CacheNodeTest.refusesRestOfBatchOnceItsRepliesHaveFourMebibytes`.
