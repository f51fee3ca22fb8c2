# Verdicts on silent members

## Problem

A contract must pass a paused process and never a partition, and both are silent. The starting design had a table of
evidence. Implementing it exposed these gaps.

| Gap | Decision |
|---|---|
| A firewall that rejects with a TCP reset both closes the connection and refuses the probe, which was the evidence for a crash. | Only a FIN counts as the member closing. After a reset, a member on the same host repeats the probe. A process killed with unread data also sends a reset, so it needs that witness too. |
| Confirmations that are valid for a session timeout let this through: a proposal waits for one machine, a link fails, and the operator evicts the machine 3 s later. | A round commits only within 250 ms of its last answer, and is otherwise repeated. A limit on the round's total age was rejected, because one slow member would then starve it. |
| Probing only after the session timeout leaves no time to ask the stores, given a target of the timeout plus 1 s. | Suspicion starts at half the timeout. The probe and the stores' reports are ready when it ends, and the detection window is halved. |
| A new leader was to wait a session timeout before any eviction. That stalls every change for 10 s after the leader is killed. | Only `PAUSED` waits, because only it rests on silence. Evidence of a crash does not depend on the leader's age. |
| Processes admitted by a shard during an outage need the same verdicts as members. | The leader imports them as members through the log, then releases them from the shard. There is one verdict path. |
| A node that is partitioned from the start has no session, so nothing waited for it. | Every node of the cluster file blocks until it registers or is evicted. |

## What failed

With a paused store node, a change took 13.05 s of simulated time, against a bound of 11 s
(`VerdictTest.pausedNodeIsExcludedAlthoughItsClientsCannotReachIt`). The node was evicted after 10 s, but members still
checked their link to it, so each of three rounds waited for the 1 s peer timeout. A round now lists the excluded nodes,
members skip them, and the eviction of a node restarts the round.
