# A changed `derive` function gets the entries of the earlier one

Listed by a model's review of the documents (X18). **It is open**, and no fix was built.

**Cause.** An entry's derivation ID covers versions, converters and column changes, but not the function.

**No complete fix is possible** without a declaration such as a new key prefix. A function may differ on one row only, and the only way to see that is to run it on that row,
which is a miss. A `SqlCache` loader is the same case: the library sees neither its code nor the server that it reads.

| Rejected by reasoning | Reason |
|---|---|
| A digest of the results on samples, as for converters | `derive` need not be pure, and may block or call a service. It would do so with generated rows |
| The build's name, or a checksum of its classes | An entry holds two IDs, so three services would replace each other's entries forever, and each release would start with an empty cache |
| Deriving a sample of the hits again | The other hits stay wrong until a difference is found |

**Test.** `CacheBindingTest.missesEntryOfEarlierDeriveFunction` is expected to fail.
