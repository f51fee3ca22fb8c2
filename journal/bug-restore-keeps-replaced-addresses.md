# A full restore to other addresses never started

- **Found by** an independent tester (a model), area operator's tools. Case: `restore-to-other-addresses`.
- **Cause.** The recovery waited for a cache quorum at the addresses of earlier `cache replace` commands.
- **Fix.** A full restore starts every cache node empty, from the cluster file. So its survey uses that file, and its log entry clears the replaced addresses.
  A restore of only the coordinator keeps them, because the replacements still run.
- **Cost.** A coordinator whose file still has a former address needs the corrected file for a full restore.
- **Test.** `RecoveryTest.fullRestoreUsesTheCacheAddressesOfTheClusterFile`.
