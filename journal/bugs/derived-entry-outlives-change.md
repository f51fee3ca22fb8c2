# A derived entry outlived the converter or column change that produced it

- **Found by** an independent tester (a model), area "client" and "columns". Cases: `derived-entry-of-faulty-converter`,
  `corrected-change-keeps-cached-rows`.
- **Symptom.** After a rollback and a corrected build, the cache still returned the faulty build's value.
- **Cause.** The derivation ID had only version numbers, which the corrected build shares.
- **Fix.** The ID covers the converter identities of the table's format, those that decode the entry, and the start epoch of the
  table's latest column change. That epoch comes from the fleet state rather than from the build's own version, so builds of two
  table versions still share entries.
- **Cost.** Each derived entry misses once when a column change starts or is rolled back, and once for a build that drops an old
  version of a library table.
- **Test.** `CacheBindingTest.missesEntryThatBuildWithOtherConverterDerived`,
  `SqlWritersTest.missesEntryOfRolledBackColumnChange`.
