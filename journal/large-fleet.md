# Steps and the final check on 1,000 machines

## Problem

Both runs on 1,000 machines failed (`scaling.md`). The checks of hops in `link-checks.md` were built afterwards, and had never
run at that size, even in the simulator. The scenario also sampled one row in 1,000 and skipped the queue.

## Steps under constant faults

`LargeFleetTest` with `-DmachineCount=1000` has 609 nodes and relays and 2,190 applications. At any time ten relay links are
down, and 14 processes of any kind but the leader are in pauses of 2 s. The changes are cumulative.

| Code | Steps | Duration |
|---|---|---|
| As found | 13, seed 1 | 3.9 to 4.5 s in the logged stages, which omit the commit's wait for evidence |
| An alternate relay after two failed checks, not one | 2, seed 2 | The second step did not end in 60 s |
| Slow checks only after a link has failed for 5 s | 20, seeds 2 and 3 | 3.9 to 5.06 s; two were over the limit of 5 s |
| Adoption does not await a session that a probe shows as paused | 20, seeds 2 and 3 | 2.5 to 3.4 s |

Under the same faults, each of nine kinds of cut between members blocked a step for 15 s, and the step completed after the repair (seed 1, before the last change).

- **Alternates.** One late check made a process call up to three more relays in each of six groups, each with a TLS handshake.
  On a core with seven JVMs, that would make the next check late too. This was found by reading: the simulator has no CPU cost.
- **The stall.** A link that lagged by 900 ms slowed the checks to one a second. At that interval every new brief fault also lags by
  900 ms, so the checks never became fast again. Any verdict could have started the same state.
- **Adoption.** Some process is always paused, so Confirm and Adopt each took a whole pause. Confirm must wait. Adopt only avoids retries.
- **The evidence window** grew above 4,500 members, to limit the leader's reports per second. It is now always 900 ms, and the leader instead
  delays a check while over 256 reports are outstanding. The cost: a leader that needs over 900 ms for one round makes no forward step.
  `barrier-latency-19700` has not passed since. At a load average above 100 on 32 cores, one run completed no step: the leader reached its limit
  of 20,000 open files, and leadership then changed repeatedly. Another had not registered its sessions after 200 s. No run had an idle machine.
- **Status** had one blocker for each host and unreachable node, by arithmetic about 80,000 under a zone partition. The harness reads it ten
  times a second. It now lists 256 links.

## Peers

| Machine | Before | Now |
|---|---|---|
| Application, default settings | 37 | 7: the host's name selects the relays. Relays are then loaded less evenly, since machines are fewer than processes |
| Host 0 | 999 | About 60 forwarders |
| A process that searches for a relay | 1.3 attempts a second for each group | One in 4 to 8 s, after four timeouts |
| The coordinator's leader | 872 | 872 |

**Sessions through the relays were not built.** A verdict depends on who closed the member's own connection, and a push needs the coordinator's
certificate. A paused relay would withhold the evidence of about 23 running members, for which no probe can substitute, and at 0.5% some relay is paused
half the time. The leader would also still call 480 nodes for fences and counts, with a role that relays must not have.

## Sockets after a partition

One run each, with 100 TLS sessions in another network namespace. Without epoll, a change switched 4 s after a partition of 60 s; an earlier
run with 890 sessions took 54 s. A client now resets a connection that has answered nothing for 6 s. With epoll, the leader held 205 sockets after
a partition, and 104 again 140 s later, because keepalive probes now start after 120 s instead of two hours.

## Batching

The scenarios set `batchInterval` to 20 or 30 ms, because one-core machines saturate without it (`relay-tier.md`). The default now follows the
machine's CPU utilization, and a process with few wake-ups does not sleep. The thresholds come from that entry's table and favour spare CPU over latency.
That table also has a p99 of 90 ms with no interval, so no interval reaches 50 ms at 833 writes a second on such a machine.

On 105 machines, with a maximum of 24 ms, application machines were at 46 to 98% CPU in the baseline, with a median of 64%. The third series had
a median of 53% and at most 74% with a fixed 20 ms; other code has changed since, so the cause is not isolated. The slowest machine needed 70 s to replace one process,
against my estimate of 20 s, so a run on 1,000 machines did not fit its time limit and was not started. The interval now continues to 48 ms on a saturated
machine. That gain is not measured.

## The final check

| Option | Why not |
|---|---|
| Each host reads its keys | 10 million point reads and history entries a host |
| Each host scans its key range in every shard | 700 GB through 126 one-core relays, or 140,000 direct links |
| Drain the queue | 30 million handler transactions |
| Checksums computed by the nodes | A node has no codec, so no field would be compared |
| **Each host scans one shard, and the merge adds the digests by range** | Chosen |

An enqueue with an unknown outcome may or may not exist, so scans also list the keys of the messages that traffic added.
The first local run reported a mismatch in every range: the expected checksum included a field group that the verifying release no longer has.

## 105 machines with the whole timeline

One run of `scale-100.yaml` on 0e2801a1, with one core on every machine ([report](reports/scale-105-staged.json)). No machine had a stale network configuration after the
partition, the heal or the loss. P1 to P7 held, and the checksums of 200 million rows and 3 million messages matched. **It failed with 8,771 errors.**

| Observation | Cause |
|---|---|
| Every printed error is a cache `set` of the new build that took 17 to 47 s, in the rollout | Two builds set the same hot keys with round trips of 200 to 900 ms, and one starved |
| The rollout took 526 s | Five of 30 application machines were above 90% CPU in the baseline. The slowest took 70 s to replace a process |
| Baseline p99 of 230 to 380 ms | Probably the same machines, and the batching that follows their load; not separated |
| The switch delay was 31 s | The coordinator changed its leader at least four times in that minute. At least one change followed a slowness verdict on the one-core leader |
| Staging ran at 0.2 to 1.2 million rows/s; the wait after the rollout was 90 s | |

The 1,000-machine run was not attempted, because this one had failed.
