# Calling a slow or unreachable leader

## Problem

`LeaderClient` abandoned an attempt after 400 ms, discarded its late response, moved the group's shared leader index to the
next replica and resent. A leader that was only slow received every request several times. `random-faults` seeds 11 and 12 and
the 102-machine run had P8 timeouts when starved of CPU. In the simulator, with every task of the three nodes delayed by up to
300 ms, 10 commits were sent 50 times.

On 1,000 machines some clients could not reach a leader whose followers could. No election follows, and the client is healthy
under P8, because it reaches a quorum. Its calls failed after 15 s.

## Options

| Option | Result |
|---|---|
| A longer or adaptive attempt timeout | Not built. Failover from a paused leader would take as long as the timeout |
| A retry budget for each client | Not built. With 2,100 clients that each have one call in flight, every call fits its budget |
| Never resend while the connection is open | Enough for TCP. But `RpcChannel` permits lost messages, and the simulator loses them |
| Probe the replicas, and resend only on evidence | Chosen |

## Decision

An attempt stays open until the call's deadline. After 300 ms, and then at intervals of a quarter of its age, a call has the
replicas probed. The calls of one group share the probes: at most one every 50 ms for each replica, and one a second while the
previous one is unanswered. A probe is a linearizable read, so it waits in the same queues as the request, and only a real
leader answers it. The call is resent if

- another replica leads, or
- the same leader has no pending command. Then the request or its response was lost. A busy leader always has one, so it
  gets no copies.

If the leader has answered nothing for 1.5 s while a follower still names it, the client probes through that follower and, on
success, sends its calls that way. It probes the direct route once a second and returns to it. The leader sees only the
follower's certificate, so only methods that an application may call are forwarded. The coordinator does not forward: its
handlers use the connection's identity, and a process that is cut from it must block steps (P6).

## Results

`LeaderRoutingTest`, in simulated time:

| | Before | After |
|---|---|---|
| Copies sent of 10 commits to slow nodes | 50 | 10 |
| Leader cut from the client only | An error after 15 s | The first call takes under 3 s, later ones under 10 ms |
| Paused or killed leader | Under 1 s | Under 1 s |

A healthy call costs one entry in a linked set. One timer serves a group's calls.

## The cache had the same defect

In a `partitions` run with 3 cores for 16 JVMs, one process's table reads succeeded in 2 to 5 s while nearly all its cache
reads failed for 50 s after the network had healed. The cache's calls had a fixed timeout of 1 s, so no slower response counted.
A quorum needs no probe, so there the timeout now follows the latency: three times the latest call's duration, from 1 to 8 s.

## Failure on the way

The simulator first reported a forwarded request to its checkers at both hops. They took the follower for the sender of an
admission request, which gave a false P7 violation in 1 of 400 seeds. It is now unwrapped at the first hop only.

## Limits

- A leader counts as idle while it runs a scan. A scan that takes over 3 s is resent, at growing intervals.
- A node certificate can now read and write as an application, through `leader.forward`. It could already append to the log.

## The last attempt hid the cause

`ClusterIdentityTest` failed once under load: it expected the refusal that names the cluster ID, and got a timeout with `timeoutMillis=0`. The last
retry had begun at the deadline. A timeout of an attempt that had under 1 s now reports the failure before it, and keeps an unknown outcome.
