# A cache group of five lost its entries in a rolling restart

Found by an independent tester (a model), area history. Case: `five-replica-restart-loses-entries`.

**Symptom.** With one node down, two others restarted in turn, each after the previous one was ready. All entries were lost.

**Cause.** A restarted replica was ready, and answered for the keys that it lacked, once any peer had stopped. Waiting saves no entry only if a majority has lost its memory, which takes one peer of a group of three, but two of five.

**Fix.** It counts the peers that have stopped or have not copied either. Groups of three behave as before.

**Failed attempt.** That alone still lost the entries: when the stopped node returned, each of the two empty replicas took the other for a peer that may have lost a later write, and copied nothing.
The evidence of a copying peer is now ignored while the complete peers are a majority.

**Rejected by reasoning.** Copying from the three running peers would be safe, but the proofs of removals assume an answer of every peer.

**Cost.** In a group of five, a restarted replica is unready until the one stopped peer returns. The other three serve meanwhile.

**Test.** `FiveReplicaCacheTest`.
