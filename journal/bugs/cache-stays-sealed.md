# The cache stayed sealed when the coordinator was lost in `cache replace`

- **Found by** a model, while fixing [another bug of the seal](cache-replace-waits-for-other-stores.md).
- **Symptom.** Every cache call failed until the coordinator returned.
- **Cause.** A sealed replica refused all calls, and only the coordinator publishes the next map.
- **Fix.** The seal names the replaced node. A client with the sealed map names it in each command, which that node refuses and the others accept. A majority without it is a majority
  of both maps, so the seal has to stop only the clients that may count that node.
- **Failed attempt.** That alone gave a stale read in the simulator, also to a client with the next map. A write reached one replica and the replacement; that replica restarted, took the sealed
  map from its former peers, and never asked the replacement. A replica now takes no sealed map from its peers, and the replacement refuses calls while its own map is sealed.
- **Rejected.** A timeout cannot lift the seal, because a replica does not know whether the next map was published. Clients that pass to the next generation alone would write beside those of the
  earlier one before a majority is sealed.
- **Cost.** While the map is sealed, the group of the replaced node tolerates one failure less, a group of one serves nothing, and a restarted replica waits for the coordinator.
- **Open.** That wait has no safe end: the failed attempt above is the fix for it. The peers' sealed map looks the same whether or not a successor was published, and the restarted replica may have been the only one of them that had it.
  `replicaThatRestartsUnderSealedMapServesWithoutCoordinator` is expected to fail.
- **Test.** `SealedCacheTest`. It replaces an expected failure of `BarrierTest`, which asked for an unsealed fence instead of served calls.
