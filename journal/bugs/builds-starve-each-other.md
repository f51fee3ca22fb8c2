# Two builds that set one hot key starved each other

K16, from the journal: 8,771 errors on 105 machines.

**Symptom.** `CacheSlowNetworkTest` delays each message by up to 450 ms. With 4 or 16 processes of each build, the longest call took 29 to 41 s.

**Cause.** A priority rose with each refusal, so a loser preempted the winner before its write arrived. Each change of build also needed a separate rewrite, which contended too.

**Fix.**

- A refused write's priority is its age, which is the same on every replica. It rises only after eight rounds without a new entry.
- Beside another build, a refused write continues under a random writer version, so one round both settles and merges the entry.
- It reserves again instead of sending an order that a replica may refuse, releases its reservation when it ends, and waits for the third reply when that can complete it.
- A session's other refused writes end with the entry of the one that runs.

| Variant, in the order tried | Longest call, simulated s |
|---|---|
| Exclusive rounds and priorities by age, with the backoff | 22 to 27, and a timeout |
| Exclusive only for an unsafe merge, without the backoff | 13 to 24 |
| Reserving again before a doubtful order | 11 to 21 |
| No shared next write, and larger sequence steps; 48 seeds | 17 |
| The release, and eight rounds instead of four; 72 seeds | 13 to 17 |
| Waiting for the third reply; 96 seeds | 11.5 |

One version recorded a copy of the entry as the writer's last send, which hid that the write had taken effect. It repeated a write in 7 of 240 seeds of
`CacheDeleteContentionTest`, of which the 34 seeds in CI had none. That test now runs 240 again.

**Cost.** One more command for each exclusive write. The wall clock decides which write goes first, and nothing else. Real machines were not measured.

**Test.** `CacheSlowNetworkTest`: 24 seeds with 1, 4 and 16 processes, and 15 s for each read and write.

## Unequal distances

An independent tester (a model) then showed that near writers starve a distant one (`near-build-starves-distant-build`): they count their own rounds, and so preempt it before its write arrives.
A write that is refused seven times, in rounds of 10 ms or more, now keeps six more levels.
Deciding that anew in each round failed 114 of 242 seeds of `CacheDeleteContentionTest`, whose delays vary around 10 ms.

Rejected by reasoning: a minimum time before each preemption delays every write behind an unused reservation, and levels by age let a slightly younger write preempt the older one again.

**Cost.** If such a writer crashes with a reservation, near writers of that slot wait some seconds. **Test.** `CacheSlowNetworkTest.nearWritersDoNotStarveDistantOne`.
