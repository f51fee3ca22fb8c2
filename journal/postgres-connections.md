# 2,100 processes behind PgBouncer

**Problem.** Each store of a process could open 20 connections, and each link check was a full library transaction for each of the two stores. No scenario showed it, because the sessions of a harness process shared their stores.
`postgres-marketplace` gives each session its own, and real SQL transactions. Figures are local, from 12 overloaded cores.

## A restart locked the coordinator out

The small variant found this in its first run: after the database was killed, nothing was served for 83 s, and 2,627 of 22,659 operations failed. All of the pooler's 15 server connections were idle in a transaction.
They were application commits that waited for the coordinator to resume the database, while the coordinator waited in the pooler's queue. The [earlier fix](bugs/postgres-restart-locks-out-coordinator.md) limits only the library's own pools.

| Option | Result |
|---|---|
| A URL or a pool of its own for the coordinator | Safe against any exhaustion, but the default would stay broken |
| Begin no transaction while the server awaits the coordinator | Without a pooler it would stop reads that work today, such as those after a clean restart during a coordinator outage |
| Fail each waiting commit at once | Every transaction of the recovery's seconds would fail |
| Both, only behind a pooler | Built (`PoolerSlots`). New transactions wait without a server connection. Only those that began under a lease from before the restart, so within 3 s, can fail. No error remained outside the fault |

A pooler is recognized by the process ID that it reports at the login, which is not the backend's. The open transactions end by the server's uptime, not by their own wait: those in the pooler's queue would each wait again.

## Link checks and announcements

A check is now one statement in autocommit mode, and a table and a queue with the same configuration share it. By the server's statement log, the former settings cost 0.21 ms and the serving check costs 0.15 ms, so a round costs a fifth.
An empty query would be cheaper still, but would pass on a former primary. Answering from the pooler, or for a sample of the processes, would weaken P6.

With all 2,100 sessions, the checks of one step still queued behind each other: stages took up to 9 s, and foreground p99 rose from 11 ms to seconds. The leader now spaces the checks by the fleet's size, to 600 ms and 3,500 queries a second.
The first version also lengthened a check's timeout, which delayed the probes of paused processes and failed two tests of `DetectionWindowTest`. The timeout now stays 200 ms, until more than 256 members miss it on a server; the rest of that step's checks are then the slow ones.
`ServerCheckTest` has both rules. A local run with the first version was no faster, but the pooler was then runnable without a core for 70% of the time, so it shows nothing about them.

## Client connections

With a backlog, all 1,500 consumers were busy, and the pooler had 14,100 clients: each session had a pool for each store, and each pool grew to the consumer's concurrency. An application's stores now share a pool.
The coordinator's do not, because each store moves to a promoted host only after it has fenced the former one. With that, and with no initial backlog, the peak was 5,400; the two changes were not measured apart.
Making a call wait for a busy connection before it opens another was rejected: it adds latency for everyone, and a pooler's client costs a few kilobytes.

## Wrong guesses

- The first full run seemed to show slow consumers. ZGC was scanning the 4,800 threads of a harness process with 375 sessions, and took over a third of its CPU.
- Half of the server's transactions are no queries of ours. PgBouncer 1.18 sends `SET DateStyle='ISO'` before almost each one: the driver asks for `ISO`, and the server reports `ISO, MDY`.

## Result

With 2,100 sessions and a third of the traffic, the scenario passed before the last changes above: 412,880 operations, no error, at most 151 server connections, and a baseline p99 of 11 ms for an enqueue. The full traffic saturates these 12 cores before the change begins.

A second such run, with the machine's load at 60 to 80 and before the limit on waiting receives, did not finish within its 6 minutes. It recovered from the restart and contracted one format, but the pooler's queue made the link checks of the others fail.
The single-threaded pooler is the limit. A slow check still costs it four exchanges: the pool validates a connection that was idle for 500 ms, and the pooler adds its `SET` to both.

## Full traffic

These runs had 20 shared cores, one run each. The pooler's single thread was the limit in all of them: it ran for 43 to 65% of the time, and was runnable for most of the rest while 40% of the cores were idle.
It served 4,500 to 6,200 transactions a second, of which the foreground needs about 4,000.

| Change, cumulative | Result |
|---|---|
| None | Of 25,000 exchanges with the server in 2 s, 10,400 were `SET DateStyle`, 2,200 validations and 4,100 checks. No step committed |
| `PoolerDateStyle`, and no validation before a check | 240 `SET DateStyle` remained. One step committed, but none completed in 180 s |
| A slow server gets a check every 3 s, and a lease takes one query | Expand and switch took 42 s. After the restart the database stayed suspended for over 16 s, a few calls failed up to 156 s later, and the backfill ran at 250 rows/s |
| `ProbeSchedule`; no rollout before the change | The pooler got 0.43 cores, the foreground alone kept its queue at 500 ms, and no step completed. The run never reached the restart |
| The same, with the pooler on a core of its own, as a diagnosis | Expand and switch took 45 s. The new generation was fenced 11 s after the kill, and the table was converted, with no application error. An unexplained SIGKILL of a worker ended the run before the contract |

So **the scenario has not passed**, and the gain of `ProbeSchedule` is not separated from that of the core.

`PoolerDateStyle` changes the setting inside a transaction and rolls back, once for each connection. The server then reports its own notation, which the pooler adopts.

One check a second was a closed loop: each member sent its next query when the previous one ended, so the queue never drained below the 900 ms up to which a check counts.
Periodic checks decide nothing, because a decision asks for one of its own. `ServerCheckTest` models that queue, and fails with the former interval.

**Wrong guess.** I expected half the exchanges to give twice the transactions. The rate rose by a tenth.

**A cost that is independent of the idle processes** was not found. An idle application that cannot reach PostgreSQL is a partition by definition, so each decision needs a packet from each process.
Only the periodic checks are now bounded, at 700 a second up to 3,500 members. The pooler could answer the first hop alone, with a login or an `SSLRequest`, while one client checked the second.
That was rejected: a client cannot tell which pooler it reaches behind a load balancer or as a sidecar, and a new connection proves nothing about an open one.

**Leads.** A fifth of the remaining exchanges are `SET application_name`, between clients with different names. A receive takes two transactions. The first check of each step still has a timeout of 200 ms, and so is wasted.
A script call costs Redis about 230 µs under this load, and a round has 6,300.

## On all 32 cores

One run of b590dafe on an otherwise almost idle machine failed too, so sharing a core was not the whole cause. It switched 2.6 s after the expand step, continued through the restart, and converted every format in 149 s.
The contract then waited for the whole timeout of 180 s, while applications were reported as partitioned from the table and the queue. The workers used 4 to 5 cores meanwhile. The pooler was not profiled in that run.

## Do timeouts multiply the checks?

That was the guess for the stalled contract. Reading the code refutes it:

- `ExternalLinks` keeps one query in progress for each server. A check's timeout only ends the report, and a later check joins the pending query. The query is repeated only after an error, or after 5 s without an answer.
- The leader issues one check every 3 s once the server is slow, and a failed decision asks for no further one.
- `PARTITIONED` in `status` is no verdict that could persist. With checks 3 s apart, it is shown for each member whose latest query missed the timeout of 1 s, and the next pass removes it.

What remains is that one check must pass on all 2,100 members within 900 ms. The pooler serves its clients in order, so that needs a standing queue of under about 500 ms, and consumers that work off a backlog are a closed loop that keeps it longer.
This was not measured in the failed run. No fix was built:

| Option | Why not |
|---|---|
| Date the evidence by the answer's arrival | It proves only the direction from the server at that time, so a one-way partition could be older than the promised second |
| Count any recent call as evidence | Sound if dated by its start, but it waits in the same queue, and idle members have none |
| Let consumers stop receiving while their process's check is overdue | The likeliest fix, at the cost of seconds of latency for handlers in each step. Only the full scenario could show that it suffices |
