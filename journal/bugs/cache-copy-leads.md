# Four faults around the copy of cache entries

Independent testers (models) read these from the code. Each test below reproduces one.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A replica that missed two replacements of other nodes dropped its entries, also those that a replacement had yet to copy | It could not tell them from its own departure and return | The map records the generation that last changed each address | `CacheCopyTest.replicaKeepsEntriesThroughReplacementsOfAnotherNode` |
| Successive `cache replace` commands lost every entry | Nothing waited for the copy | The command is refused meanwhile. A replica that does not answer, or has not copied either, can always be replaced | `CacheCopyTest.replacementWaitsUntilEarlierOneHasCopied` |
| A replica counted zero, restarted and copied an unconverted entry, and the contract followed | A count of zero was final | The counts continue, and the higher `copy_epoch` of the source discards the earlier ones of its group | `BarrierTest.contractCountsCacheReplicaAgainThatHasCopiedSinceItsCountOfZero` |
| A paused replica was evicted, missed a contract and resumed. The next restart of a peer lost every entry of the format | It evicted its unreadable entries, which hid those of the third replica | It takes its peers' conversions (`ContractedEntries`), and a copy prefers the write version | `CacheCopyTest.copiesConvertedEntryInsteadOfThatOfReplicaWhichMissedContract` |

The check of `cache replace` took an answer after 700 ms for none. It now waits 5 s, and the command's repetitions share it (`CacheCopyTest.replacementWaitsForCopyThatSlowReplicaReports`). So a silent peer delays the command by 5 s.

**Cost.** Each built-in cache replica is counted every 2 s throughout a migration, and a contract can take one more count.

**No bug.** A replica that restarts while a peer refuses connections is ready without copying from the third. Two replicas have then lost their memory, and they may have acknowledged a later
write of any key. So a copy could bring back a replaced value (`CacheReplicaLossTest.doesNotReturnReplacedEntryWhenItsSuccessorIsLostInRestart`), and waiting saves nothing.
