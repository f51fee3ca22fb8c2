# The cache's repair discarded the last copy, or never ended

An independent tester (a model) found the first three, and another one the fourth. The last comes from reading, and its test reproduces it.

| Symptom | Cause | Fix | Test in `CacheRepairTest` |
|---|---|---|---|
| `repair-discards-silent-replica`: one replica was cut off and another restarted. The spare replaced the first, and 500 of 500 entries were lost | A peer counted if it answered, also while empty | A majority must be complete in the polls, and again in calls just before the command. That is waived only if the lost replica is evicted, or is an initial node that has ended. For a replacement, its predecessor's registration can hide that it is only paused | `silentReplicaIsKeptWhileARestartedPeerNeedsIt` |
| `spares-replace-each-other`: 94 replacements in 100 s | Any offer with an assumed ID started a replacement, with no condition | The coordinator logs the replacement first, and the spare learns its ID from that. A replaced spare gives up the ID | `replacedSpareBecomesASpareAgain` |
| `eviction-marks-replacement`: after `evict --host` of the lost machine, a pause of 3 s replaced the spare | The host was resolved by the cluster file | It is resolved by the replica map | `evictionOfTheLostHostDoesNotMarkItsReplacement` |
| `two-lost-replicas-block-spares`: a spare waited for a peer that was lost during its copy, and no second spare began | One repair at a time, without exception | A copy in a group with a lost replica delays no repair | `sparesReplaceTwoLostReplicasOfFive`, `secondSpareReplacesTheEvictedPeerForWhichTheFirstWaits` |
| A replacement that had copied from other waiting replacements joined as the last one, with no entries | Only a mismatch of its peers' addresses led to the check, and replaced peers have none | `cache replace` refuses a first replacement that is complete and is not the member | `CacheCopyTest.refusesLastReplacementThatHasCopiedFromOtherWaitingReplacements` |

All hold once the coordinator's leader runs 0.5.0. A spare of 0.4.0 that has lost its ID stays unused until it restarts. [The decision](../derived-readiness.md#the-order-of-a-cache-repair) has the options.

A copy still needs an answer from every peer, also in a group of five. Ending it after a majority of complete peers would change how start numbers spread, and was not attempted.

**Cost.** A group with a silent and a restarted replica waits for the operator. A repair first calls the lost replica once more, for up to 1 s, and its spare starts up to 1 s after the seal.
