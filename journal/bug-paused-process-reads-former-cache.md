# A paused process read the cache that `cluster reconfigure` had replaced

- **Found by** an independent tester (a model), area "operator". Case: `reconfigure-paused-process-old-cache`.
- **Symptom.** A process that missed the stop because it was paused returned a replaced row from the former Redis server.
- **Cause.** Nothing fences a server that the cluster file no longer names, and the read preceded the next heartbeat.
- **Fix.** A session notices a gap of 2 s in its timer. Its operations on an external cache then wait for the leader's answer to a
  later call, which refuses the old layout.
- **Remains.** The wait ends after 3 s, because traffic must continue without the coordinator. A process that misses the stop and
  cannot reach the coordinator can still read the former server (`ClusterIdentityTest.readsNoFormerCacheWithoutCoordinator`, expected to fail). Stopping that
  server prevents it. The coordinator cannot: it has no credentials for a server that its file lacks.
- **Cost.** One clock read in each operation on an external cache; after a pause, one round trip, or 3 s in a coordinator outage.
- **Tests.** `VerdictTest.resumptionWaitsForAnswerOfCoordinatorUntilTimeout`,
  `OperationRunnerTest.startsCacheOperationOnlyAfterItsPrecondition`.
