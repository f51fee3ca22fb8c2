# A full restore to other addresses never started

- **Found by** an independent tester (a model), area operator's tools. Case: `restore-to-other-addresses`.
- **Cause.** The recovery waited for a cache quorum at the addresses of earlier `cache replace` commands.
- **Fix.** A full restore starts every cache node empty, from the cluster file. So its survey uses that file, and its log entry publishes each replaced address that the file has changed.
  A restore of only the coordinator keeps them, because the replacements still run.
- **Failed attempt.** Clearing the replaced addresses sent applications with an earlier file to the former nodes, when only the coordinator and the table were restored
  (`restore-forgets-cache-addresses`).
- **Regression.** A restore beside a running cache [waited for its former addresses](restore-waits-for-former-cache.md).
- **A copy beside its original.** While the new node of a replaced ID had not started, the survey found the original's replacement running, and the restored cluster kept its address.
  A cache node now reports its coordinators, and one that shares none with the restored cluster is ignored. A random restore ID was rejected: a cache that has rightly kept running would not know it either.
- **Test.** `CacheAddressSurveyTest`, `RecoveryTest.fullRestoreUsesTheCacheAddressesOfTheClusterFile`, `ChangeRestrictionTest.fullRestoreKeepsReplacedAddressesInTheMap`.
