# `cluster init` on replaced hosts hid the loss of a majority

- **Found by** a model's review of the manual (X45), and an independent tester's (a model) lead that `cluster reconfigure` bootstraps a lost node on a host with only cache nodes.
- **Symptom.** Two bootstrapped empty replicas copied the survivor without `trust-disk` or a new generation, although it can lack acknowledged writes.
- **Cause.** The restart rule believed the bootstrap mark. A host cannot tell that it is a replacement, so no command can set that mark correctly.
- **Fix.** The group decides. A log exists only after a majority has voted, so once any replica has one, each replica in term 0 counts as a lost disk, and stays flagged until it
  has caught up. That covers `cluster init`, `bootstrap=true` and `reconfigure`. The mark has no other effect: a bootstrapped minority always had its vote floor.
- **If every disk is lost,** no peer has a log. The coordinator then finds that the shard lacks its fence, and starts a generation. Bootstrapped coordinators form another cluster, which the stores refuse.
- **Cost.** A founding replica that has never received a message counts as a lost disk, so one further lost disk of three needs `trust-disk`.
- **Tests.** `RestartTest.majorityThatIsBootstrappedAgainWaitsForOperator`, `RepeatedBootstrapTest`.
