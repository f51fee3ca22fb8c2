# Keys of two formats had one hash

- **Found by** an independent tester (a model), area "history". Cases: `formats-share-cache-entries`.
- **Symptom.** Reads of `cart-uk` deleted 122 of 200 cache-only entries of `cart-us`.
- **Cause.** `EntryKey` XORed the first key byte into the unmixed `hashCode` of the format, and `Segment.findEntry` removed an
  entry of another key with the same hash.
- **Fix.** The length and characters of the format are mixed like the key's bytes. A read or an invalidation leaves a colliding
  entry in place; only a store evicts it.
- **Cost.** One multiplication for each character of the format name in each command.
- **Test.** `SegmentTest.hashesKeysOfSimilarFormatsDifferently`, `keepsEntryUntilOtherKeyWithItsHashIsStored`.
