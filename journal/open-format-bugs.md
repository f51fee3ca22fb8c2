# Format bugs that stay open

Each has an expected failure in `KnownLossesTest`, unless another class is named. The options were reasoned from the code and its tests; none was built.

| Bug | Option | Why not |
|---|---|---|
| A contract erases a value that the new version keeps but alters, such as a rounded amount | Quarantine each record whose residual of the old version has a field that the samples show as converted, unless a declaration accepts it | An intended change looks the same. Ounces to grams loses the original for most values, because `down` truncates, and so does every converter that trims or normalizes a text. Each of those programs would stop at its contract until it adds the declaration. The workable form is a count of such records that `contract` must acknowledge, which needs a count from every store and a new field in the change |
| A changed `derive` serves the former function's entries (`CacheBindingTest`) | Put the build's name into the entry's ID | Each release would empty the cache, and an entry has two IDs, so three services would replace each other's entries for ever |
| | Run `derive` on samples | It is not required to be pure, and a SQL loader has no argument to sample |
| A written value that equals the derived one follows its source | Record every derived field of a `put` that creates the row | The record is the same as one that the application copied from a read of another key. Each such write of a change that loses nothing would get a residual |
| A record at the size limit omits its erasure rules | Refuse the write | The rules of a long list can exceed its payload, so writes far below the limit would fail. A rollback, and old code that enlarges the record, must still omit them. Shorter rules are the real fix |
| A removable object with several visible fields is not erased | Refuse the declaration | It would refuse the contact with an email address or a phone number, whose removal is read correctly. The fix is a rule with several sources, all of which must be cleared |
| A converter whose time grows with a number runs on a million | A timeout | See [bugs/sample-number-exhausts-heap.md](bugs/sample-number-exhausts-heap.md) |
| Overlapping sets of a key that has a sequencer skip an erasure (`CacheErasureTest`) | Keep the pending sets of one build | See [bugs/overlapping-set-skips-erasure.md](bugs/overlapping-set-skips-erasure.md) |
