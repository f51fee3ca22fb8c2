# A converter of 20 ms a row never converted one

Found by an independent tester (a model) of the area "workflow". Case: `slow-converter-never-progresses`.

**How it showed.** 11,002 conversions of 3,000 rows in 230 s stored none, and `status` blamed a shard.

**Cause.** A batch was sized in bytes and written only at its end. The coordinator revoked the lease after 45 s without progress, and the next lease began
again.

**Fix.** With each report, a lease writes the records that a batch older than 2 s has finished, and counts them. The batch continues on its thread. A staging
batch also omits the records that a split has given to another lease. Quarantined records count as progress.

**Cost.** Nothing for a batch that ends within 2 s. A part of a staging batch sends the locators of the whole scan, and the shard compresses it.

**What failed or was rejected.** Starting each lease with one record and growing by time costs every fast lease about nine round trips, and fails if only some
records are slow. Comparing a record's locator with the end of its range works only in the built-in table and queue: the cache and PostgreSQL use positions for
ranges.

**Tests.** `ConverterPoolTest.returnsEachRecordInOnePartialResultAndOmitsThoseBeyondTheRange`, `SlowConversionTest`.
