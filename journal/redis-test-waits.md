# Two Redis tests that depended on time

## 95 stale attempts against a minimum of 100

The small `redis-groups` resumed its paused process, slept 4 s, and stopped it. At 300 writes a second that should give 1,200 attempts. But the process first handles its expired calls, reconnects and loads
the sender's classes, and the stop dropped whatever was still due. On two cores, one run of a small scenario counted 868, so about a second is lost even then. The failed run's history was not kept, so its stall is inferred.

The sender now continues after the stop until fences have refused one second's worth of writes, for at most 30 s. The minimum and the sleep are unchanged, and a store that refuses nothing still fails the scenario.

| Small `redis-groups` with the sleep cut to 200 ms, one run each | Stale attempts |
|---|---|
| Before | 6, which fails |
| After | 322 |

A longer sleep was rejected: it costs every run, and only makes the failure rarer. `LoadGeneratorTest.stopsOnlyOnceSenderNeedsNoMoreOperations` covers the wait.

## `RedisCacheTest` once ran for over 165 s

It takes 43 s on two idle cores, and no test takes over 5 s. **The event was not reproduced,** and a busy machine may explain it. Reading found two waits without a bound, each of which one failed call would make endless.

- A test started a sweep once, and polled for its result. Only the next `restoreFence` repeats a failed sweep, so the test now calls it as the coordinator does, for at most 60 s.
- A test waited for the read of a fence, and not for the failure of the call before it. `PausedInstallation` waits for either.
