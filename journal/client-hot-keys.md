# Writes to a hot key

## Problem

With Zipf 1.1 keys, about 550 of 5,000 table writes a second go to one key. A read followed by a
conditional write takes about 4 ms, and a key admits one winner per such exchange: 250 a second. Both `update`
and a `put` that must keep residuals have that shape.

## put

Even an old build cannot write blindly, because a newer build can add a residual in any state. Comparing
revisions would make all puts of a key conflict. A put is instead conditional on `replaceable_versions`: the
stored version and all residuals must be ones that the writer's type covers. Only a row that fails this test
is merged and written on its revision. 50 sessions put to one key at 5,000 a second with p99 9 ms. In a lossy
change, a row with a residual of another version still takes the revision path.

Those puts were at first not combined, and `random-faults` showed that this was wrong. After a fault, the backlog
of puts to the hottest key (about 65 a second) competed with itself, every exchange got slower, and puts waited up
to 198 s. Puts now use the combiner below. A write that a later one replaces within the same commit gets a
revision that no row has, so that it cannot pass a later revision check.

## update

Each `Table` applies its concurrent updates of a key in order in one commit, so throughput is not limited by
the number of winners. That leaves the backoff between processes. `ClientBenchmark` ran 50 sessions open-loop
on one key at 550 updates a second against three table nodes, 5 s a run, and checked the final count. The 32
cores were shared (load average 30 to 170). The first three variants ran alternately; the last ran afterwards.

| Upper bound of the backoff after n conflicts, in exchanges | p99 in three runs (ms) |
|---|---|
| n | 4,211, 1,576, 3,829 |
| 0 | 732, 1,432, 1,191 |
| 32 / (n + 1) | 289, 621, 454 |
| 0 for n = 0, then max(32 / n, n - 32): chosen | 973, 544, 496 |

The first guess, that linear growth would be fair enough, was wrong: any growing backoff favours newcomers,
and some updates waited for the whole run. A shrinking one approximates arrival order. The chosen form adds
an immediate first retry, for incidental conflicts, and late growth, so that thousands of writers do not
retry without delay. Those two additions are reasoned, not measured separately. At 5,000 updates a second it
had p99 880 ms in one run, against 4,681 and 5,310 ms for linear growth. No update failed in any run.

The backoff now matters only on a store without the reservations described below.

## Lossy changes

With a lossy `up`, every put read the row and wrote on its revision, so puts had the limit of updates. Combining does not
help when each of 150 sessions has one put in progress.

The test is a scenario with one row, 550 puts a second from 150 sessions, and the change from v2 to v3. All processes
shared 4 cores of a machine with a load average of 60 to 110, with C1 only. In the mixed fleet, half of the sessions run
v2 and half v2-v3, and each put changes a field that the other build lacks.

| Variant | New builds: p99 in ms, before the switch | After it | Mixed fleet |
|---|---|---|---|
| a6a52c4 | 19,268, 19,137, 20,185 | 10,224, 10,289, 9,962 | 10,945 |
| Digest and kept residuals (93a4d50) | 24, 27, 48 | 29, 31, 25 | 114, 50, 87 |
| Also reservations for puts (fc09263) | 14 | 12 | 17, 18 |
| fc09263 with a change that is declared lossless | 10 | 21 | |

The last two rows, and the last two mixed runs of the second, also have the table's faster reads and commits. An earlier
run of the lossless control had 169 ms, so single runs on this machine are weak evidence.

- **Digest.** A put's result depends on the stored row only through the fields that the writer's type lacks. Each merging
  write stores a digest of those, and a put succeeds if either the revision or the digest is the one that it read. The
  store cannot compute this, because before the switch the hidden fields are inside the payload.
- **Kept residuals.** An old build only copies newer residuals, so the shard does that, and its put needs no read.
- **Reservations.** A blind put has no digest, so during a rollout it defeats every merging put in flight. Retrying at
  once (93a4d50) needs exponentially many attempts as the exchange gets slower. The leader now runs a row's blind writes
  together, then its merging puts together, and its updates one at a time. The queue is in the leader's memory and no
  condition depends on it, so a failover or timeout costs only conflicts.

`ClientBenchmark` ran 550 updates a second from 50 sessions on the same cores, in three alternating pairs of JVMs with two
rounds each. The p99 was 805, 818; 700, 500; 631, 675 ms on a6a52c4, and 948, 371; 184, 168; 124, 126 ms on a05f166.
With reservations it is about the number of waiting sessions times one exchange. When that exceeds the 250 ms limit of a
wait, as it probably did in the first pair, the waiters conflict as before. Not tried: giving the next waiter the holder's value before
it is committed, which would take replication out of the exchange but run update functions on uncommitted values.

Rejected without building: combining per process, which helps 3 processes but not 600; and ordering a losing put before
the winner without writing it, which needs the same stored evidence as the digest.

Still limited to one winner per exchange: updates, commits of several rows that change the hidden fields, puts whose
residual's checksum changes with each value, and on PostgreSQL, whose adapter has only the digest, the merging
puts of two different builds.

## Steps

Steps on one row read it without a reservation and retried against each other, so most runs of a body were wasted, and
a step failed after 100 conflicts. A step that conflicts now waits in a queue for that row in its session, and the head
of the queue reserves the row like an update. Later steps join at their read of the row.

Locking every step's key was rejected, because the key only selects a shard. Reserving at every read was rejected,
because it would serialize the readers of a settings row. For the same reason, a holder that only reads the row releases
the steps that joined at their read.

`HandlerBenchmark hot-row` ran 256 handlers in 4 sessions, in three alternating pairs, at a load average of 30 to 80.

| | Messages/s | Step p99 (ms) |
|---|---|---|
| Retries with backoff | 176, 147, 139 | 4,882, 5,809, 6,279 |
| Ordered, with the thread switches of `application-threads.md` | 240, 282, 210 | 1,108, 1,083, 1,470 |

Neither had an error in these runs of 1,000 messages. The rate is still one step for each read and commit. Going beyond
that needs several markers in one commit, which is not built.
