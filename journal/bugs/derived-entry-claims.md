# A derived entry claimed a derivation whose fields it lacked

- **Found by** an independent tester (a model), area "client" and "history". Cases: `derived-entry-overwritten`,
  `derived-entry-loses-fields`.
- **Symptom.** The new build got hits with the old build's price, or with a placeholder for a new field, until the row was
  written.
- **Cause.** A derivation ID named only versions. It stayed when another build merged other values into shared fields, and when a
  conversion replaced the envelope with that of another replica.
- **Fix.** The ID includes a checksum of the payload and of the residuals that the build decodes (`Derivation`), so each reader
  verifies its own claim. That covers every path that replaces an envelope, on Redis too, without a change to a server. A
  condition on conversions was rejected: it would not cover merges or purges.
- **Cost.** A checksum and a second parse for each derived hit. A derived entry misses once after the backfill converts it, and
  once after the upgrade.
- **Test.** `CacheBindingTest.missesEntryWhoseSharedFieldOtherBuildDerivedDifferently`,
  `missesDerivedEntryThatConversionOfOtherReplicasEntryReplaced`.
