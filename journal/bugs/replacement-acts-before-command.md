# A cache replacement acted as a member before `cache replace`

Found by an independent tester (a model), area history. Cases: `new-cluster-file-before-cache-replace-reads-stale`, `peers-restart-before-cache-replace-loses-entries`.

**Symptom.** A process with the edited cluster file got invalidations acknowledged by another majority, so others read replaced rows. And peers that restarted in the manual's order lost every cache-only entry, while all nodes were ready.

**Cause.** The replica map names only replaced addresses, so each process takes the others from its own file. The waiting replacement was ready and empty.

**Fix.** A replica answers no command until a peer has accepted its address, and neither a command nor a copy while one refuses it (`ReplicaAdmission`). If the replaced node is gone, the refusing peers are unready until the command.
It does not confirm that a fence is on a majority either, which a coordinator with the edited file asked of it. The manual has the right order.

| Rejected by reasoning | Why |
|---|---|
| Every address in the map | It would override files that reach the nodes through other addresses, and the move of a stopped cluster by its file |
| An unready replacement | Operators wait for its readiness before the command, and so does `cluster up` |

**Cost.** A restarted replica that reaches no peer acknowledges no invalidation. A peer that restarts with the edited file waits for the command; if the replaced node still runs, it needs the former file first.
On a host that has both the replacement and a peer, `cluster up` waits for the command.

**Tests.** `CacheCopyTest`: `replacementAcknowledgesNoInvalidationBeforeTheCommand`, `replacementConfirmsNoFenceBeforeTheCommand`, `peersOfLostReplicaAreUnreadyWhileItsReplacementWaitsForTheCommand`.
