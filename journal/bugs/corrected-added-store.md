# A store whose host was corrected never started

- **Found by** an independent tester (a model), area operator's tools. Case: `corrected-added-store-never-starts`.
- **Cause.** `cluster reconfigure` recorded every node of the file as bootstrapped, also one with a mistyped host. The corrected file then skipped it.
- **Fix.** It records only the host's own nodes. The confirmed layout still keeps a node of a store that has run from being bootstrapped again.
- **Cost.** None.
- **Test.** `AddedStoreTest`.
