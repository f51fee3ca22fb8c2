# The rollout's baseline

## Problem

No run of `marketplace` was valid, and the rollout could not be: a redeployment of the *same* build missed the p99 limit of cache writes in both runs that tried it
(8.1 ms against a limit of 7.6, and 7.5 against 7.2; full traffic, a quiet 32-core machine, one run each). Cold JVMs add about 4 cores, and each replaced process
overlaps with its successor, which adds a third to the traffic. Neither is a cost of the change.

## Options

| Option | Decision |
|---|---|
| Judge the phases before the switch against a redeployment of the old build in the same run | Chosen. The limit is the same. The redeployment itself may exceed the steady baseline by 35% or 1.5 ms, so a slow control cannot excuse a slow rollout |
| Report each fleet step as its own phase | Rejected: a step is a cost of the change, and a phase of under 10 s has no limit |
| Warm the table-backed cache entries, or report misses separately | Rejected: it makes the traffic easier |

The steady baseline has absolute limits too (5, 7 and 15 ms), because a slower baseline would otherwise improve every ratio. The redeployment follows the baseline, so the
cache is warmer in the control than in the baseline. In `marketplace-staged` and `marketplace-apply` it has the rollout's pauses: without them its share of cold seconds, and so its p99, would be higher.

## Other changes to the scenario

- **Paired windows are off.** They stopped the backfill for a fifth of the conversion time, and delayed the contract by up to 15 s. They remain for machines on which `marketplace-control` fails.
- **The queue is checked by checksums.** Draining 5 million messages took longer than the rest of the run. The small variant still drains and reads everything.
- **The status is polled every 100 ms, not 10.** Each poll visits 2,100 sessions; at 200 ms that saved 0.1 to 0.3 cores. The end of a conversion is then seen up to 100 ms late, which counts against the result.
  Other scenarios keep 10 ms, because they inject faults at the moment at which a phase begins.
- **`marketplace-aged` also adds a field to the cache-only login.** A release parameter selects that version, so the other scenarios of the same jars are unchanged.
