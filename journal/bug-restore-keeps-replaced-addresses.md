# A full restore to other addresses never started

- **Found by** an independent tester (a model), area operator's tools. Case: `restore-to-other-addresses`.
- **Cause.** The recovery waited for a cache quorum at the addresses of earlier `cache replace` commands.
- **Fix.** A full restore starts every cache node empty, from the cluster file. So its survey uses that file, and its log entry publishes each replaced address that the file has changed.
  A restore of only the coordinator keeps them, because the replacements still run.
- **Failed attempt.** Clearing the replaced addresses sent applications with an earlier file to the former nodes, when only the coordinator and the table were restored
  (`restore-forgets-cache-addresses`).
- **Regression.** A restore beside a running cache [waited for its former addresses](bug-restore-waits-for-former-cache.md).
- **Test.** `RecoveryTest.fullRestoreUsesTheCacheAddressesOfTheClusterFile`, `ChangeRestrictionTest.fullRestoreKeepsReplacedAddressesInTheMap`.
