# A paused process read the cache that `cluster reconfigure` had replaced

- **Found by** an independent tester (a model), area "operator". Case: `reconfigure-paused-process-old-cache`.
- **Symptom.** A process that missed the stop because it was paused returned a replaced row from the former Redis server.
- **Cause.** Nothing fences a server that the cluster file no longer names, and the read preceded the next heartbeat.
- **Fix.** A session notices a gap of 2 s in its timer. Its operations on an external cache then wait for the leader's answer to a
  later call, which refuses the old layout.
- **Second fix.** That wait ends after 3 s, so a process that could not reach the coordinator still read the server. Each coordinator
  now stores the servers' addresses in `cache-servers`, and at its start retires those that the file lacks: their control hash becomes
  invalid. A leader that still uses such a server, perhaps under another name, revalidates it with its entries.
- **Failed attempt.** A backup that started as a second cluster retired the servers of the first (`restored-copy-retires-live-cache`), so a
  restored directory retires none. `ClusterIdentityTest.leavesCacheOfOriginalClusterToItWhenCopyStarts` tests it.
- **Rejected.** The layout as the source of the addresses: it holds a digest of long lists, and unresolved secret references. A lease
  from the coordinator or the table: it would stop the cache in an outage of both.
- **Third fix.** A coordinator that could not log in to the former server only warned. This entry called that unfixable, because the process and the server see the same messages as in a
  coordinator outage. But the change itself can wait: `cluster reconfigure` now retires the servers before it stores anything, and fails until each has confirmed or is evicted.
  The operator passes the previous cluster file for the credentials, and for the addresses if 0.2.0 left no record. Storing the credentials would put a secret into every backup.
- **Assumption.** A server that refuses the connection is stopped, and so will restart without a fence. Asking for an eviction there too would break the commonest reason for the command, a failed server.
  A firewall that rejects only the coordinator's host defeats this.
- **Cost.** One clock read in each operation on an external cache; after a pause, one round trip, or 3 s in a coordinator outage. A
  former server that is silent delays one start of each coordinator by about 6 s.
- **Tests.** `VerdictTest.resumptionWaitsForAnswerOfCoordinatorUntilTimeout`,
  `OperationRunnerTest.startsCacheOperationOnlyAfterItsPrecondition`, `ClusterIdentityTest.readsNoFormerCacheWithoutCoordinator`,
  `RedisCacheTest.keepsEntriesOfRetiredServerThatItsCoordinatorStillUses`.
