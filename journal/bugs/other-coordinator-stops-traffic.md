# A coordinator with another cluster ID stopped running applications

- **Found by** an independent tester (a model), area "operator". Case: `reinitialized-coordinator-stops-traffic`.
- **Symptom.** After `cluster init` on empty coordinator disks, every call failed with `CLUSTER_MISMATCH`.
- **Cause.** A session took the handshake's refusal for a decision of its own coordinator.
- **Fix.** The refusal says whether the IDs differ. A session that is bound to a cluster treats it, and any directive with another
  ID, as an outage. Another layout of the same cluster still refuses the session.
- **Test.** `ClusterIdentityTest.keepsServingBesideCoordinatorOfAnotherCluster`.
