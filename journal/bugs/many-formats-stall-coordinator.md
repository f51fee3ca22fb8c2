# 2,000 changing formats stalled the coordinator

Found by an independent tester (a model). Case: `many-formats-stall-coordinator`.

**Cause.** Each of 16,000 shard jobs offered its range, each offer visited all 4,000 waiting groups, and each visit searched the worker's 2,000 formats.

**Fix.** An offer serves only its own group, since the others already lack a worker. A build's formats are indexed by name. The periodic round skips the shards that are candidates already.

| | Elections in 60 s | Status | Another service's change |
|---|---|---|---|
| Before | 2 or 3 | Times out | `start` exits with 4 |
| The first two changes, on four shared cores | 0 | 0.2 to 1.6 s | Stable |

**What remains.** With the first two, the leader's loop used 31 of 69 s. Eight samples: three idle, two in the lease limit of the periodic round (hence the third change), and three in work that is linear in the formats.
One of those is the comparison of a worker's request, which repeats all its formats for each lease.
