# A named job erased the properties that its type ignores

A lead of an independent tester (a model), area "operator's tools", reproduced in process.

A job rewrites every row, and did not compare the stored payload with its decoded value, as a conversion does. It now does, and quarantines such a row unchanged.

**Cost.** One more decoding and encoding for each row. **Test.** `RowJobTest`.
