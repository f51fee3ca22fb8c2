# A named job erased the properties that its type ignores

A lead of an independent tester (a model), area "operator's tools", reproduced in process.

A job rewrites every row, and did not compare the stored payload with its decoded value, as a conversion does. It now quarantines a row with such a property unchanged.

**Failed attempt**, found by an independent tester (a model) of the fix. The whole comparison of a conversion also quarantined the rows of a key rotation (`job-cannot-rotate-key`),
and those with a null that the job was to fill (`job-cannot-fill-null-column`). A job may change values, as an `update` does.
It also quarantined a stored default that `NON_DEFAULT` omits. A property is now no loss if the rewritten payload decodes to the same value for it (`OmittedDefaultTest`).

**Cost.** One more decoding and encoding for each row. **Test.** `RowJobTest`.
