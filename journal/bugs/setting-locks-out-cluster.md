# One wrong or added setting locked the cluster out

- **Found by** an independent tester (a model), area "operator". Cases: `reconfigure-typo-locks-out-cluster`,
  `upgrade-with-wrong-file-locks-out-cluster`, `added-store-never-starts`, `replaced-cache-address-outlives-reconfigure`.
- **Symptom.** After a mistyped adapter, or a wrong file at the first start after 0.1.0, every file was refused. An added queue
  never became ready. Clients called replaced cache addresses after the cache had changed.
- **Cause.** A layout became binding when it was first read, before anything had accepted it. `reconfigure` bootstrapped no node.
  Nothing removed a replaced address.
- **Fix.** `reconfigure`, `up` and a coordinator check adapters and options first (`StoreProvider.checkConfig`). A reconfigured
  layout waits in `identity.next.json` until the coordinator has it. Beside data of 0.1.0, the log accepts any layout, and no
  `identity.json` is written, until a fence with that layout is complete. `reconfigure` bootstraps the nodes that neither a stored
  layout nor `.initialized` knows. A cache change drops published and pending replacements.
- **Rejected.** Letting any store change until its first step is complete: applications can write to the shards that have the fence.
- **Remains.** A host that 0.2.0 initialized with only cache nodes or relays has no record from which to tell that a store is
  new. Delete its `.initialized`, and run `cluster init` there.
- **Tests.** `ClusterBindingTest`; `ClusterIdentityTest.refusesInvalidAddedStoreAndLetsValidOneBeWithdrawn`,
  `bootstrapsOnlyNodesOfAddedStore`, `storesNoUnconfirmedLayoutBesideExistingData`.
