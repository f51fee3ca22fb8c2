# Changes that are in the history but not in the code

Several large fixes were each tested alone, and then combined. The whole suite failed on the result, 57aa7a4. So 14dc3be restores the
code of 9ca0202, the last commit on which `mvn verify` passed. Reverting 14dc3be brings everything back. Until then, the journal's entries on cluster identity,
stored values, the PostgreSQL catalog, cache write order and slow leaders describe withdrawn code.

The mistake was to merge on the strength of static checks and selected tests.

| Failure on 57aa7a4 | Also on dc34fbf | Cause |
|---|---|---|
| `RandomRunTest`, seed 196: P2, a read of `key-9` returned `untilV2=0` | No | Unknown |
| `ExactlyOnceTest.invalidatesOnRepeatedWriteWhileCoordinatorIsDown` reads 2 cents, not 1 | No | Unknown. A guess: invalidations are now replayed without the coordinator |
| `SafeguardTest` finds no violation without the converter identity | Yes | Unknown |
| `ArchitectureTest`, two cases | The first | `ChunkPool` calls Netty; `core` refers to `URI` and `URL` |
| `ProtocolDocumentTest` | Yes | Methods 570 and 571 are not documented |

The checks of stored values also made conversion up to about 6 times slower, in one run on a busy host.

## Never merged

A merge that changes no file keeps these commits. Cherry-pick them; none has passed the whole suite.

| Last commit | Content |
|---|---|
| 9962de4, with its two parents | Fresh link evidence for each forward decision, sessions that are not members, and an elapsed contract delay |
| 689d971 | Each step applied once across handlers that differ. It fails the static checks, and `PostgresQueueTest` may hang |
| f9c1be1, with its two parents | Listing and purging residuals, and a `release-week` scenario that has never run |

## Known gaps of the withdrawn code

- Values: parts of an erased field stay in a residual, and the test kit ignores the extended fingerprint. Unknown Protobuf fields that no converter copies, and rounded elements of an unkeyed list, can be lost.
- Identity: Redis does not compare the cluster ID in fences or invalidations. `cluster reconfigure` does not purge Redis. Recovery from older state is not built.
- Cache: the new write protocol has no throughput measurement. `setAsync` encodes after it returns. A rolling restart of Redis loses cache-only entries.
- PostgreSQL: no `checkHealth`. A quarantine repair leaves older columns unchanged. An old primary that still runs as one is not detected.
- Changed or deleted tests of the cache protocol and the test kit had no independent review.

## What the withdrawal left unused

No adapter implements `FencedStore.checkHealth`, and no codec `Codec.describeEncodings`. So the extended fingerprint covers nothing more than the old one, yet
the coordinator pins it. If this code is released, restoring the stored-value checks changes pinned values, and needs a migration.

## A design for recovery from older state

[recovery-generation.md](recovery-generation.md) describes what was built from it.

`trust-disk` raises the Raft term to the next multiple of 2^20, and a shard whose state is from a lower multiple refuses fenced operations. PostgreSQL does the
same after its system identifier or a table's OID changes, or if its fence is below the completed epoch. The leader then commits a new generation, clears the
zero counts, drops table-backed cache entries, and resumes the shard with a lower bound for revisions and sequences. Clients fetch new history positions and producers.
