# Independent check

The authors of the system also wrote its checker, so both could share a wrong assumption. A model that wrote neither
listed the promises, built a second checker from the documents (`harness/audit/run`), and reviewed the safety-critical code.
The fault runs found no safety violation. The review found five bugs that the runs could not reach.

## Promises and method

Three builds share one format: old, dual and new-only. Each version has a field that the other lacks, and the shared field
is renamed and nested. Every write sends a unique token. Each call is recorded before it is sent and after it returns.
Keys are skewed, half of the messages are delayed by up to 25 s, and one handler in eight fails after its commit.

| Promise | Check |
|---|---|
| P1 | No read fails to convert, or returns a version that its build lacks |
| P2; linearizable `get`, `update` and `putIfRevision` | Writers append tokens to 200 rows. For each field, a read is a prefix of the longest value, in real-time order, with every acknowledged token and none twice |
| P2; `put` keeps hidden fields; `delete` removes them | For each field of 1,000 rows, a read returns a write that no acknowledged write had replaced. A message arrives with its sender's fields |
| P3, follow-ups included | Each message's token and its follow-up's token are in the final read exactly once |
| P4; zero old records at `MIGRATED` and `ROLLED_BACK` | From then on, no write is acknowledged and no row is read in the other version. An old process resumes after the contract |
| `Refused` has no effect | No read or delivery has a refused token |
| P5, and the same for cache-only entries | A hit lacks no acknowledged write |
| P6 | A contract does not commit during a partition of about three session timeouts between an application and the coordinator |
| P7; admission | No expand while an old build runs, also one that a shard admitted during an outage. Old and new-only builds are refused while both versions are live |
| P8 | No error, except in a killed or paused process, or while the whole cluster is down |

`Timeline` has the faults. In the hardest, replica 3 of each group lags, replica 1 gets an old disk, and both start before
replica 2, which alone has the latest writes.

## Runs

The machine had 32 cores and a load average of 110 to 220. A run used about 11 minutes of CPU time, and 2.7 GB in one sample.

| Run | Time | Calls | Result |
|---|---|---|---|
| Before the fixes | 490 s | 33,000 | P1 to P7 hold; two P8 reports, see below |
| After the fixes | 318 s | 61,000 | Passed |
| Main, from a new clone | 420 s with the build | 64,000 | Passed |
| Main at 8519a7c | 288 s with the build | 52,000 | Passed |
| A restart rule that ignores one silent peer | 367 s | | Failed as it must: 26,348 violations of P2 and 50,088 of P5 |

Both P8 reports were a `MessageSettledException` in a handler that had outlasted its visibility timeout. The Javadoc states
that outcome; `docs/reference/queue.md` did not, and now does. The recorder now counts it as a committed step, so every later read must
have its token.

For three minutes of the first run, a table read took 2 s while a cache read took 0.13 s. No call timed out, and throughput
returned as the load fell. The probable cause of that ratio is that a driver abandons and repeats an attempt after 400 ms,
which adds work to a starved node. This was not confirmed.

## Bugs found by review

Each has a regression test that failed before its fix, in `IdentifierCollisionTest` or `CacheClientTest`.

| Bug | Effect | Fix |
|---|---|---|
| A cancelled canary's version number was free again, although its writes had stored residuals | A build with a revised layout was admitted, and could not read those rows (P1, P8) | The layout is reserved at first registration |
| Cache key prefixes could overlap | Row `27` under `card` and row `7` under `card2` shared an entry | Refused at registration |
| A cache replica acknowledged a fence, restarted, and recovered the previous fence from its peers before a second replica acknowledged | The step completed, and a majority still acknowledged a stale `set` (P4) | A replica counts only after it sees the fence on a majority |
| A cache `delete` that reached one replica could return `Refused` | The entry was gone despite the refusal | It returns `Unknown`, like `set` |
| A key with an unpaired surrogate was encoded with `?` | It overwrote another key's row | Refused |

Two admission tests asserted the first bug, and now assert the opposite. A fingerprint in each residual was rejected:
it enlarges every record, and a build could only discard the fields that it cannot merge.

For the third, sending each fence twice was rejected, because two restarts defeat it. A fence on disk was rejected, because
an old disk defeats it. The fix adds two round trips to a step, which was not measured.

The review found nothing in the barrier, the zero count, deduplication, record pages, inbox watermarks, the outbox, the
residual merge or the restart rule.

## Tests that their authors changed

| Test | Verdict |
|---|---|
| Backfill throttle | Still strict. The total may be 6% below or 3.2% above the limit, which is one batch per lease; it is 2.8% above. The 3 s rate is 555 for a limit of 500, with a tolerance of 16% |
| R11 | Not strict. It proves termination, but a counter in the store showed that no write fell between a scan and its conversion. A new test forces that race for updates and deletes |
| A failing update among combined ones | The new assertion no longer proved that the updates shared a commit. It does again |

The earlier versions of the two backfill tests were never committed, so they were judged as they are.

`CertificateRolesTest` is new. On a TLS cluster, only the coordinator's certificate raises a fence, only a replica's votes,
and only the operator's contracts or trusts a disk. An application could then still deregister another session whose ID it knew;
see [session-secrets.md](session-secrets.md).

## Not checked

- Runs: power loss (SIGKILL keeps the page cache), partitions between nodes, three live versions, multi-step handlers, dead
  letters, quarantine, cache replica replacement, PostgreSQL and Redis.
- Scale: at a few hundred calls a second and a throttled backfill, a run does not aim at snapshot transfer, cache eviction
  or the conversion of whole pages.
- P6 and P7 are sampled at five points of the timeline, not checked continuously.
- Review: the adapters, the failure detector, and the residuals of lists and Protobuf messages beyond the merge itself.

## Repeat on the assembled system

The first repeat was incomplete: its paused application died before the timeline resumed it. The shell that had started the
audit in the background exited at that second, and the kernel hangs up a stopped process whose group becomes orphaned; a
two-process experiment reproduced that. In the foreground, on 08136cc, the audit passed with no violation.

## Repeat after the performance work

A second model, which wrote none of the protocols, repeated the check after the changes since a6a52c4. It did write the session
secrets and the quarantine of refused rows, so nobody else has reviewed those two.

The documents now promise more, and the audit was extended where a black box can reach the promise:

| New promise | Check |
|---|---|
| A cache-only entry survives concurrent writes and a paused replica | A miss needs a delete, or a replica's restart since the last acknowledged write. Before, every miss was accepted |
| Relays change no guarantee | `--relays`: each relay is killed and paused with the nodes of its number |
| Data of release 0.1.0 opens whole | `--upgrade-from`: every process is killed during the first backfill and restarts on the new code. Later stages restore 0.1.0 disk images |
| Rows updated in the cache, reads confirmed by term, puts of a hot row | The existing P2 and P5 checks |
| Only its holder can act for a session | `CertificateRolesTest` |

The audit has no seed: each run draws new keys and timings. All runs had 4 to 6 cores of a machine with a load average of 85 to 200.

| Commit | Run | Calls | Result |
|---|---|---|---|
| a9d499c | Audit with `--upgrade-from` a6a52c4; audit with `--relays` | | Both passed |
| 67bbba4 | Audit | 45,798 | Passed |
| 67bbba4 | Audit with `--relays` | 40,107 | Passed |
| 67bbba4 | Audit with `--upgrade-from` a6a52c4 | 42,273 | Passed |
| 67bbba4 | `rollback` | 4,186,998 | Passed |
| 67bbba4 | `chained-changes` | 2,037,010 | Passed |
| eef1f51, 498dce3 | Audit | | Passed |

Reading the production diff found one hazard. After d4454c8, a replica took the `delete` of a 0.1.0 client for an
invalidation: it acknowledged it without the fence or a deletion order, so a reader could return the deleted entry (P4, P5).
The old method IDs were removed, and the wire version then rose. The reading covered the cache protocol, term-confirmed reads,
deferred application, page tombstones, span replacement, buffered storage, queue runs, hidden-field digests, the direct JSON
codec, relays and forwarding. It omitted `LeaderLocator`, `RemovedOrders` and the first of the changes to `replica.lua`.

| Changed test | Verdict |
|---|---|
| `CacheConformance`, for write orders | It lost the case that an invalidation revokes a delayed write. Restored |
| The cache-miss rules of the scenario checker and the simulator | Stricter |
| The simulator's stale-write check exempts one lagging cache replica's conversions | Weaker, and accepted: the old check contradicted the majority rule. Acknowledged writes, fenced replicas and a second replica are still checked |
| The simulator waits for closing processes before its last drain | As strict |
| `OVERLOADED` is not a P8 violation in the stage `overload` | Accepted. Only the overload scenarios have that stage, and they still verify every write |
| `node-faults-at-peak` observed 6 s and 4 s instead of 12 s and 10 s | Weaker. Restored |
| `cache-overload` allowed a step 10 s instead of 5 s | Weaker. Restored |
| `ArchitectureTest` lets the Redis adapter use Netty's types | Weaker, and changed by the reviewer: Lettuce is configured with them |

Still not checked by the audit: the lists under "Not checked" above, overload, and forwarding through a follower.

One test failed. On 364e0df, `small/chained-changes` had 5,258 P8 errors with no fault injected; P1 to P7 held. The printed examples
are `NOT_LEADER` after about 20 s, and every store's p99 was 17 to 44 s during the rollout. It shared six cores with the simulator's
tests, at a load average near 190. CPU starvation is the probable cause, but was not established, and the node logs were not kept.

## Repeat after the overlapped switch

A third model, which wrote none of the code, read the production diff from 7325e22 to b195ad3. It then moved the node's JVM options
into one file, which nobody else has reviewed. The reading found no bug in a cluster of one build.

It found one hazard for mixed builds. A queue replica of 5bf98ff ignores the new header of `openProducer`, so it would assign an ID
where its peers refuse a stale request. After an election, two producers could share an ID, and deduplication would drop messages.
This was not reproduced. The changelog now gives an upgrade order; nothing enforces it, because both builds have wire version 2.

| New promise | Check |
|---|---|
| A switch commits only after its expand completes, with its own confirmations | The audit's P4 and P7 checks; the simulator's P6 and P7 checks of each commit |
| Cache writes with equal orders keep their real-time order | `CacheContentionTest`, which is new. 600 repetitions passed. If a second round does not raise its order, 2 of the 20 in the build fail |
| A leadership transfer changes no guarantee | Random runs do not reach it, so a temporary patch made each store leader transfer on 4% of its ticks. Elections rose from 11 to 32 per seed |
| A process leaves a failed relay for another group's | `--relays`; `relay-faults` |
| Data of 5bf98ff opens whole | `--upgrade-from` |

The audits of 2381b4b shared 32 cores with three scenarios, at a load average of up to 93. No run failed or was repeated.

| Commit | Run | Calls | Result |
|---|---|---|---|
| a5fb828 | Simulator seeds 200,000 to 202,999 | | Passed |
| a5fb828 with that patch | Seeds 300,000 to 300,999 | | Passed |
| a8de733 | Audit with `--upgrade-from` 5bf98ff | 40,360 | Passed |
| 2381b4b | Audit | 51,719 | Passed |
| 2381b4b | Audit with `--relays` | 42,714 | Passed |
| 2381b4b | Audit with `--upgrade-from` a6a52c4 | 38,433 | Passed |
| 2381b4b | Audit with `--upgrade-from` 5bf98ff | 37,406 | Passed |
| 2381b4b | Seeds 400,000 to 405,999 | | Passed |

[scenario-results.md](scenario-results.md) has the scenarios. None of these runs enables `phasegate.idleScheduling`, and the audit's
upgrade stops every process, so it never mixes builds.

| Changed test or limit | Verdict |
|---|---|
| The scenario checker ends a partition only after its heal (c6514f2) | As strict in a run that finishes. In an aborted run, which fails anyway, cut-off processes stay exempt from P8 |
| A host continues while host 0 is silent (c6514f2) | As strict: the silence still fails the run |
| The simulator's P6 and P8 rules for relays (1e6618e) | Unchanged for the 70% of seeds without relays. In the others, a link is cut only if every path is, and one relay's cut link excuses that node |
| The relayed peer check cuts all relays instead of one group (944fb0d) | As strict: one group is no longer a partition, and both hops are still asserted |
| Four barrier tests with a hung operation now hold the switch (b48ac79) | Their assertions are unchanged. Three have a new variant with the overlap; the one that registers a new format has none |
| P6's documented window | Weaker: a link that fails after its second check lets an expand and its switch complete. The checkers' windows are unchanged |
| A cache write with an unknown outcome | Weaker: clocks now also order it against a later write that a replica answered late. `docs/reference/cache.md` says so |
| `AdaptiveBudgetTest` | It follows the new controller, and no longer asserts that one slow window leaves the budget unchanged |
| `BarrierBenchmark` stops at a session's switch, not at the step's completion | Its figures are not comparable with earlier ones |
| `cache-peak` has no raised minimum budget, and larger heaps (ad4cfa0) | Easier, so its figures are not comparable either |
| The scaling scenarios have no unthrottled stage, and the largest has 90 cache nodes instead of 60 (09634a9) | **Easier than the runs that failed.** The 1,000-machine failure stands, as `docs/benchmarks.md` says |

## Repeat after staging and chosen cache entries

A fourth model, which wrote none of the code, compared the audit with the wording of each promise. It then wrote the new rule for
[erasure](erasure.md), which nobody else has reviewed.

| The audit had | It now has |
|---|---|
| Excused a lost cache-only entry after any one replica's restart | An excuse only if two replicas were down together |
| No P4 check of deletes and steps, which report no version | A violation if a build without the current version has one acknowledged |
| Only printed a consumer's failures | P8 violations for them |
| One P6 sample, at the contract | Another at an expand; a seal counts as an advance |
| Ordered a register's writes only by their acknowledgements | A write that was read precedes every later write |
| 1,200 rows, too few for a shard to stage | 6,200. A run without a read of a staged row is incomplete |
| A violation for an old row at `MIGRATED` | That check from the contract on, because a staged row keeps its version. Writes are still checked from `MIGRATED` on |

The seal and the last two rows are in the commit "Audit a change whose rows are staged", which needs staging.
Reads of the cache and deliveries are still not checked for the current version, which no promise states. The detection window, partitions other than an
application's from the coordinator, recovery from older state and the external stores are left to other tests.

The machine had 32 cores and a load average of 55 to 170. "Merge" is a temporary merge with the staging branch at the second commit.

| Commit | Run | Calls | Result |
|---|---|---|---|
| c1d4ff1 | Audit, before these changes | 37,278 | **Failed P8**: two steps timed out. P1 to P7 held |
| c1d4ff1 with 36a04c2 and 9de7f63 | Audit | 49,894 | Passed |
| Merge of f7f0e02, the new cache protocol and 429dd1b | Audit; with `--relays` | 67,046; 60,700 | Both passed |
| The same | With `--upgrade-from` dc71e2e | | Incomplete: 0.1.0 seeds too few rows to stage. No violation |
| Merge of 2929ca3 and 164e01d | With `--upgrade-from` dc71e2e, and more rows | 69,444 | Passed |
| Merge of 19df96e and 164e01d | Audit; with `--relays` | 81,238; 78,964 | Both passed |

In the failed run, both calls returned after 38 s although their timeout was 15 s, and the coordinator, table and queue all lost leaders in that interval.
The kernel had counted 36 s in which every task waited for memory, most of it recently. So the probable cause is a stall of the machine.

### Faults found

**Erasure lost hidden fields (P2).** Fixed; see [erasure.md](erasure.md).

**A cache `set` can still take effect twice if a `delete` contends for its key. Not fixed.** A simulation like `CacheWriteOnceTest` added 2% deletes,
and restarts of one replica at a time, to one hot key of two builds:

| Seeds with a value that was read again after a later acknowledged set | Without deletes | With deletes |
|---|---|---|
| Before chosen entries (f7f0e02) | 120 of 120 | 96 of 120 |
| With them (2929ca3) | 0 of 120 | 5 of 120 |

Each of the five had lost links or restarts, and in each the set was still running when it took effect again. No acknowledged field was lost. One more seed had a timeout.
The cause was found by reading, and not traced: a refused writer whose current reply is a tombstone of only one replica finds no successor, and `mayHaveTakenEffect`
accepts only an entry, so it sends again. A tombstone has no merge history. For the same reason a reader can return the miss of a delete that is not chosen.

| Idea | Why it was not built |
|---|---|
| Acknowledge the set at that tombstone | The delete may never be chosen, and the set is then lost |
| Complete the delete under a new order | A set that began after the delete had ended would take it for its successor, and be lost |
| Wait for the deleter | It may have finished on a replica that the writer cannot reach |
| Report an unknown outcome | An error after the loss of one replica (P8) |
| Store a delete as an entry with a history, which settlement completes like a set | Probably right. It changes both replicas' storage |

The reading of staging covered its rules, its proofs of zero, the seal, the swap's conditions and the changed checkers, and found no fault. It omitted the pages and cursors.

### Changed tests

| Test | Verdict |
|---|---|
| `TableClientTest`, combined updates | Weaker: ordered revisions do not show a shared commit. Restored by counting commits |
| The simulator's fault of an evicted process that resumes | Weaker: always cut both ways. `VerdictTest` now has the four one-way cases |
| `WriteHistory`, the scenario checker's `Register`, `ExactlyOnceTest`, `ReplicaCommandTest`, `PartitionChecker` | Stricter |
| `InboxWatermarksTest`; the deleted `stopsWatermarkAtLimitOfExceptions` | As strict. The merge and the limit no longer exist, and the conformance suites check ranges exactly, beyond one page |
| `restoresUnknownProtobufField…` | Accepted. Unknown fields now travel in the value, so an edit keeps them, and a put of a new value replaces them as it does with one version |
| `reportsReplayLagOfStandby` | As strict. A standby is still refused, now with the retryable code |
| `AdaptiveBudgetTest`, `SchedulingTest` | Accepted. Their latency models now respond to the control stop, with unchanged bounds. A rise that the backfill does not cause took 155 windows instead of 60 to reach the full budget, and 32 since 3d6320c |
| `DurabilityChecker` exempts a message's version between two live ones | Accepted. That version blocks the contract of the one below, and is checked after it |
| `ChangeAttempt` subtracts a revert window from the switch delay | Accepted, as a hold. Its figures are not comparable with earlier ones |
| `ErasureTest`, `ErasedFieldTest` | Weaker, and changed by the reviewer: old code no longer removes further digits or an object's hidden fields |

## Repeat after attachments and cache tombstones

A fifth model, which wrote none of the code, extended the audit and reviewed two commits. It then wrote the two fixes below, which nobody else has reviewed.

The audit did stage and swap rows, but no replica was down during the swap, too few rows were overwritten for a refresh, and two replicas kept their own staged files.
[The timeline](../docs/testing/audit.md) now covers those, with 9,200 rows. A kill in the middle of staging was tried and dropped: despite the throttle, the first
`status` already showed 3,608 of 4,914 rows staged. `--upgrade-from` had also lost the path of 0.1.0's classes when the modules moved.

The machine had 32 cores and a load average of about 60 to 85. Calls include refused ones.

| Commit | Run | Calls | Result |
|---|---|---|---|
| 6ecb6de | Audit; with `--relays` | 84,297; 81,054 | Both passed |
| 6ecb6de, with a draft of the new timeline | With `--upgrade-from` dc71e2e | 93,604 | **Failed P5** twice, before the upgrade; see below |
| d496f88, with the new timeline and both fixes | Audit; with `--relays` | 120,880; 116,095 | Both passed |
| 1cc4558 | With `--upgrade-from` dc71e2e | 115,262 | Passed, which does not cancel the failure above |
| 1cc4558, changed so that a refresh stores no conversion | Audit | 127,377 | Failed as it must: 4,862 violations of P2 |
| 1cc4558 | Simulator seeds from 500,000 | | No failure in over 1,000. A timeout of 330 s ended the range of 1,500 |
| f084013 | Audit | 123,345 | Passed |

### Faults found

**Release 0.1.0 restores a deleted field of a cache entry (P5).** A new build's `set` ran for 274 ms. Meanwhile an old build set and deleted the key. Two later reads had the deleted
value of the old build's field. They ended 11 s before the upgrade began, so only 0.1.0 had run. Its own audit checked only the shared field.
`delayedSetOfOtherBuildRestoresNoDeletedField` deletes the key between a set's two rounds, and passes on the current code. The checker has no exemption, so this run can fail again.

**A step completed without a session that was cut off before its commit (P6). Fixed.** Since e118c9c, any probe of the last 900 ms exempted a session from Adopt. So a session could pause,
lose its link and resume before the commit, and the step was still fenced and completed. That is inside the documented window, but contradicts the simulator's rule for completions.
Only a probe that began after the commit now counts. `VerdictTest` has the case, and now also asserts that a paused session delays the completion by about a second at most.
`LargeFleetTest` takes 0.5 to 2.6 s a step with 100 machines; 1,000 were not run again.

Confirm is unchanged, so P7 holds. A resumed session retries what the fence refuses. One cost remains, found by reading: a brief pause now ends a process's time to adopt, so its long SQL commit is terminated sooner.

**A cache replica that fell silent while it lagged did not count as lost after 3 s (P8). Fixed.** Since 6ecb6de, a replica can lag although it has just answered, and its deferred batches did not start the silence timer.
A read that needs its reply would have kept failing. `ReplicaLinkTest` reproduces the wrong verdict; the error in an application was not reproduced. P5 is unaffected, because a deferred invalidation counts as a failure and never toward a majority.

### Changed tests

| Test | Verdict |
|---|---|
| `RelayTransportTest`, the alternate relay at check 402 instead of 3 | Weaker, and accepted. The delay is deliberate and has its own test. It only postpones a pass, and the unreachable node is still asserted |
| `MarketplaceTest` | Stricter. The earlier counts are now asserted for each host, and the checksums add exactly two findings |
| `ScenarioHostCommandTest` | Stricter |
| `ConversionWarmUpTest` | As strict: an exact count of the longer warm-up |
| `ConversionRecorder` skips refreshes | Accepted. The target counts staging until it first catches up, a shard refreshes only after all its ranges are staged, and the records are omitted with the time. `conversionCpuSeconds` omits their cost, which the docs now say |
