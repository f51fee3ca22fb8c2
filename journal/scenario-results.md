# Full-size correctness scenarios

The runs shared one 32-core machine with each other, at load averages of 45 to 200, on commits from aa99e2c to a50802e.

| Scenario | Operations | Result |
|---|---|---|
| `rollback` | 2.2 million | Passed |
| `chained-changes` | 1.5 million | Passed |
| `old-backlog` | 60.5 million | Passed. 29,998,041 messages converted in 168 s; the drain took about 33 minutes |
| `paused-process` | 0.8 million | Passed; 0 of 59,603 stale writes accepted |
| `paused-process-10-minutes` | 4.5 million | Passed; 0 of 58,295 |
| `membership-churn` | 0.6 million | Passed |
| `partitions` | 2.6 million | Passed |
| `random-faults`, seeds 1 to 20 | 1.0 to 2.4 million each | Passed; seeds 11 and 12 only in a second run |
| `postgres-redis` | 0.9 million | Passed in the fourth run; see redis-fence.md |

In `old-backlog` the adaptive budget held the backfill at about 20,000 messages a second, so after a minute it was lifted
with `phasegate throttle --unlimited`.

## Failures

- **`random-faults`, seeds 11 and 12:** 27,472 and 15,892 errors of healthy processes, timeouts in every example read, and
  no violation of P1 to P7. Other runs had been given CPU priority, and these two got a median of 2.5 cores, against 5 to
  11 in the two passing runs that were compared. Seed 12's table read p99 was 12 s before its last backfill.
- **`paused-process-10-minutes`, first run:** timeouts and repeated elections. The machine ran out of memory during it and
  froze for 15 s.

Starvation is the likely cause, and the system probably made it worse. `LeaderClient` abandons an attempt
after its timeout, discards the late response and sends the request again, which adds load to a leader that is only slow.
Not yet tried: keep the first attempt open and accept whichever response arrives first.
