# Link checks

## Problem

A confirmation stayed valid for 10 s, Fence and Complete gathered no evidence, only 32 links were sampled, and external
stores and non-members did not count. A switch completed 12 s into a partition.

## Options

| Option | Result |
|---|---|
| Expire confirmations after 1 s | Fence and Complete still have no evidence. With 0.5% of processes in 2 s pauses, a simulated step rose from 3.6 s to over 140 s |
| Check every path | Not built: 2,100 sessions times 480 nodes is a million calls a check |
| Check hops every 200 ms, dated by the leader's check IDs | Chosen. A relay checks a link once for all its applications, and a kernel's accept is the evidence for a paused process |

Nodes watch the evicted sessions, and a process without a leader announces itself. Reporting every heard session would
cost sessions times nodes. A heard non-member is written to the log, because a timer would release an idle one.

## Wrong guess

Freshness alone seemed enough. But a step that had waited for an eviction then committed on evidence from before it, which
release 0.1 did not do; two existing tests failed. The end of a verdict now starts a new series of checks.

Two holes remained after the first version, both found by rereading its documented limits:

- PostgreSQL and Redis recorded only a session ID, which the leader looked up among the last 1,024 evictions. After more
  evictions than that, a resumed process blocked nothing. They now record the whole identity.
- A probe that a proxy accepted counted as a pause, even if the proxy then closed it, and a reset after the handshake as
  a crash. Only `probeEviction: false` was safe. Comparing a member's source address with its advertised one was rejected,
  because NAT would then disable eviction. Each member now reserves a closed port: a proxy that cannot reach the
  member leaves that connection open too, and a kernel refuses it. It costs one socket per session and one more
  connection attempt per silent probe. A proxy that forwards only the probe port is not detected while it holds the connection.

## Cost

The first check of a round travels with the round's push, so a switch still takes three pushes to each session.

One run of `barrier-latency`, at a load average of 19 to 54 on 32 shared cores, had a switch delay of 105 ms at least, a
median of 439 ms and a p99 of 2,708 ms. The medians of the stages were 110 ms for Confirm, 121 ms for Adopt and 17 ms for
Fence. Release 0.1 had a median of 59 to 66 ms and a p99 of 144 to 211 ms on an idle machine. No run of the earlier code
had the same load, so the share of the link checks is unknown, and the target of 250 ms is not shown to hold.

## Simulation

Random runs almost never noticed a missing expiry of evidence (once in about 600 seeds), because nearly every slow step
has a verdict, whose end starts a new series of checks. Cutting a shard's leader from its replicas at a commit was not
enough. With the election also delayed by over 1 s, three of the first 14 seeds notice it.
The checker for non-members assumed the default session timeout, which few runs outlast.
