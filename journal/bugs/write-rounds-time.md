# A write rounded or moved a time

Found by an independent tester (a model) of the area "workflow". Case: `write-rounds-time`.

**How it showed.** A `Timestamp` with microseconds was acknowledged, and read in milliseconds. With Jackson's time module, midnight in Paris was read in UTC,
and `down` then stored the previous day.

**Cause.** A write compared the payload with the encoding of its decoded value. Both times have the same encoding.

**Fix.** If the decoded value differs from the written one, `WrittenTimes` compares their times field by field, and the write fails with `CONVERSION_FAILED`.
Names of UTC count as equal.

**Cost.** Nothing if the decoded value is equal. An application that wrote such times must truncate them, or configure its mapper.

**What failed or was rejected.** The same check on a converter's result would refuse a `down` from an `Instant` to a `Timestamp`, whose digits the residual
keeps.

**Tests.** `WrittenTimeTest`.
