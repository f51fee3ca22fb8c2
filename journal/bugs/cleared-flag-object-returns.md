# An erased object's hidden fields returned if old code saw only a boolean of it

Found by an independent tester (a model) of the area "workflow". Case: `cleared-flag-object-returns`.

**How it showed.** Old code cleared a consent and later stored a new one, which had the former one's IP address.

**Cause.** Null counted as an erasure only if a text of the object had left the record. This object had none.

**Fix.** For an object without a text, the booleans and enums are counted, in a field of their own.

**Cost.** About 10 bytes for each flag of such an object. Old code with the library of 0.4.0 or earlier does not erase it.

**What failed or was rejected.** Counting flags in `text_counts`: an earlier release counts none, and so erased an object that had only moved.

**Tests.** `FlagErasureTest`.
