# Whole-cluster simulation

## Problem

Each module's fault tests choose their interleavings by hand. The rules that were only reasoned (replica recovery,
verdicts, exactly-once, three live versions, cache-only writes) needed a search over the assembled system.

## Decisions

**Every field holds the ID of its write.** So P2 and P5 are a register check per field, with no model of the residual
merge. The cost: conversions that refine a value, such as a change of unit, are left to the tests of `core`.

**Checkers read delivered requests and the coordinator's state, not only client results.** A later write hides a lost
Raft entry, and a retry hides a refusal. Defects 1 to 3 below changed no client result.

**Faults are also timed from proposals and commits.** A step takes about 4 simulated ms, so uniform times would almost
never hit one. Durations are log-uniform, and each seed enables a subset of the fault kinds.

**Log segments of 2 to 16 KiB in 70% of the seeds.** With the default 32 MiB no run would compact its log or copy a
snapshot. So the nodes take `RaftOptions` as a parameter.

**A class loader breaks the safeguards.** Most are static functions or private methods. Injecting each would have added
ten parameters that production never varies. The cost is that a rename fails `SafeguardTest` at run time, not at
compile time, and that the JIT compiles each copy again.

## Defects found

Seed numbers refer to the code of that time.

| | Frequency | Defect | Fix | Regression test |
|---|---|---|---|---|
| 1 | Seed 581; 1 of 1,500 | P6. A new cache binding committed on top of a switch. Its 100 ms adoption timeout replaced that of the switch, which completed before a partitioned session was suspected | A forward step keeps its own adoption | `VerdictTest.newFormatDoesNotComplete...` |
| 2 | Seed 1157; 1 of 1,500 | P1. A cache replica that held an entry of a contracted version returned it to a `set` for merging | Writes name their readable versions, also on Redis | `CacheConformance.replacesEntryThatWriterCannotDecode...` |
| 3 | Seeds 10478, 13720 | P6. With traffic dropped only from the leader to a session, its heartbeats kept it unsuspected. Adoption timed out as for a hung operation, and the step completed | The timeout covers only sessions that reported receiving the epoch | `VerdictTest.stepDoesNotCompleteWhile...` |
| 4 | Seeds 10198, 10870 | P2. A contract needed a count of zero from a majority of cache replicas. The slowest replica dropped its unconverted entries; after two contracts, or one restart and one contract, cache-only entries were misses | The count waits for every replica that is not evicted and has answered within 13 s | `BarrierTest.contractWaitsForEntriesOnOneCacheReplica...` |
| 5 | Seed 20942 | P6. After fix 3, such a session learned the epoch from a store's refusal and reported its adoption | A session reports only epochs that the coordinator sent it | The test of 3 |
| 6 | Seed 21327 | P8. A heartbeat that was in flight when an evicted old build refused a fence replaced `NOT_ADMITTED` with `UNKNOWN_SESSION` in every result | Only a failed registration sets the refusal | `VerdictTest.lateHeartbeatResponse...` |

Fix 4 has a cost. A silent replica that is not evicted, such as an unreachable node or a stopped Redis server, delays
`MIGRATED` and the end of a rollback by 13 s. Waiting without a limit would let one replica block a rollback.

## Failures that were the simulation's own

- The initial state of a key counted as replacing itself.
- The ledger format had version 1, which the P1 checker took for version 1 of the other formats.
- A node that cannot sync its log at start-up exits. That is correct, so the run now restarts it, as a supervisor would.
- A `put` that was combined with a later one is acknowledged with the revision `Long.MAX_VALUE`, which the checker took
  for the newest write. It now orders such a write by time alone.
- Seed 25: after a corrupt log, a leader sent term 0 for the base of its log. `AppendValidator` treats base terms as
  inexact by design, so `ReplicationChecker` now checks only positions above the base. That led to the defect below.

## An inexact base term could confirm an uncommitted entry

A follower reports a match at exactly the leader's base index, then restarts from an old image that has an uncommitted
entry of the leader's inexact base term there. It took that entry for the leader's and committed it.
`RestartTest.followerDoesNotCommitEntryThatMatchesOnlyLeadersBaseTerm` sends such a request to a running follower, which
before the fix applied a value that the group had discarded. The test builds the request itself; no seed has diverged.

Whether a leader can send that request is reasoned only:

- Term 0, as in seed 25, is harmless: no entry has it.
- A term that is too low, after a corrupt log, is at the index of an entry with commands. A leader has one entry in
  flight, so the entry that replaces its uncommitted one is a new leader's first, which has none. Pipelining would end that.
- A term that is too high, kept from an uncommitted entry when a snapshot is installed, is excluded by no invariant that we
  found. The snapshot must end at exactly the index of a failed leader's first entry.

**Fix.** `AppendValidator` reports a mismatch when `previous` is the leader's base and is above the follower's commit
index. Making base terms exact would need the term in every state machine's storage. The cost is that a follower whose
log ends at the leader's base, with that entry correct but not known to be committed, copies a snapshot. Seeds 0 to 299 of
`RandomFaultTest` pass; in them the rule refused 39 requests that matched before.

## Wrong guess

Repairing a replica under its old ID was expected to fail first. It has two fault kinds and a checker of its own, and
no seed has found a defect in it.

## Cost

A seed has about 85,000 events and 15 simulated seconds. 1,500 seeds took 0.5 CPU-seconds each, compilation included,
on a machine loaded to five times its cores; the aim was 0.3. The profile is flat: no method has more than 5%.

A warm seed now takes 0.21 CPU seconds. The aim was several times less than 0.5, and the flat profile allows no more: a quarter
is Raft, and no method has more than 3%. The machine's load varied between these measurements.

| Change | CPU seconds a seed |
|---|---|
| None, without compilation, which takes about 150 CPU seconds a JVM | 0.36 |
| Huge pages and no stack traces | 0.28 |
| JDK 25 with compact object headers; not kept | 0.27 |
| Messages passed without serialization, a separate heap for near events, and no event for a cancelled timer | 0.21 |

## The long search

Seeds 1 to 100,000 ran on 67bbba4. None broke P1 to P8. Seeds 244 and 18939 failed the liveness check, from one defect. After
a corrupt log, a replica's state machine held the group's last entry, but its log had lost that entry's term. It never reached
its vote floor, and stayed unready until the group's next write. It now asks the leader for an entry (bed9a18,
`RestartTest.recoversFromCorruptLogInIdleGroup`), and both seeds pass with that fix alone. The search was not repeated.

About 90,000 further seeds on the commits before it found three faults of the simulation itself:

- The checkers took a forwarding follower for the request's sender (leader-client.md).
- Seed 30126: a closing process's enqueue was acknowledged after the final drain. The drain now waits for such processes.
- 1 seed in 240 reported P4 for a conversion on the one cache replica that a step had left behind, as the design allows. It is
  now a violation if a second replica accepts it, or if that replica had acknowledged a later fence.

An earlier search ran 28,500 seeds, and two failed. Seed 3085 broke P8: an enqueue
joined a request for a producer that an earlier enqueue had begun, and failed at once with that request's timeout. It now
opens a producer of its own. `QueueConsumerTest.enqueueDoesNotInheritTimeoutOfEarlierEnqueue` failed before the fix.

Seed 27958 broke P5, in a change from version 1 to 3. A table-backed entry of version 1 was converted on a read after the
contract. Version 2 was below the oldest live version, so its residual was dropped before the conversion passed through it, and
the cached copy lost a field. The row was intact. Such residuals now stay until the conversion consumes them;
`SkippedVersionTest` covers it.

## Relays

30% of the seeds have 3 to 6 relays, which get the same faults as nodes. A node then sees a relay as each request's sender, which would
have disabled the P1 and P6 checks, so `RelayedCalls` joins the two hops. With relays in every seed, all 13 safeguard tests still find their violation.

No seed failed: 0 to 1,999 just before 1e6618e, 20,000 to 23,999 on aa9217a with relays in every seed, and 30,000 to 32,999 on 2381b4b.
P8 is not checked for a node that one of the reachable relays cannot reach, because a process keeps a relay that answers it.
