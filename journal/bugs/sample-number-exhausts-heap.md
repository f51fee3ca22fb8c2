# Samples with large numbers exhausted the application's heap

Found by an independent tester (a model) of the area "workflow". Case: `sample-number-exhausts-heap`. A regression of 0.4.0.

**How it showed.** `down` made one list element for each unit of a count. The only row had three, and the application ended with `OutOfMemoryError`.

**Cause.** Samples have numbers up to a million, and `FieldEffects` kept every part of every result.

**Fix.** `SampleLimits` measures the encoded result of each sample, and the samples run in the order of their numbers' bounds (10, 100, 10,000, 1,000,000). A
result above 1 KiB plus eight times its argument and the smallest result is discarded. From then on no sample has a number above 10. An omitted sample has the
digest 0, as a rejected one has.

**Cost.** Two encodings for each conversion of a sample, and none for a record. The identity of such a converter rests on the 8 to 16 samples with small
numbers. Other identities are unchanged.

**What failed or was rejected.** Smaller numbers for every converter would change the identities that 0.4.0 has pinned, and would hide a division by 1,000. A
timeout or a count of allocated bytes is not repeatable, so two processes of one build would get different checksums, and a thread cannot be stopped anyway. So
a converter whose time, but not whose result, grows with a number still runs on a million.

**Tests.** `SampleLimitsTest`: linear and quadratic growth, also if the converters reject the generated samples.
