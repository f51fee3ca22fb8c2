# Cached copies kept the values of a converter that was rolled back

Found by an independent tester (a model) of the area "workflow". Case: `cached-copy-outlives-rollback`.

**How it showed.** After the documented correction, the cache returned the faulty values for 1,500 of 1,500 rows, and some of them after the final contract.

**Cause.** A rollback ends without waiting for table-backed entries, and releases the pin. The corrected build then read those entries, and converted them back
with its own `down`.

**Fix.** Before the leader logs the count of zero for a rolled-back version, it suspends the format's bindings, which then get new keys. That is the command for
an altered table, which 0.4.0 has, so it needs no gate and works on Redis.

**Cost.** A rollback after the switch empties the format's table-backed entries, and takes two more fleet steps, for which it does not wait.

**What failed or was rejected.** A miss for a version that is not live fails once the version is live again. A tag of the bytes, as for derived entries, would
make each converted copy a miss in every change. Waiting for the entries needs a worker of the faulty build, and misses a replica that is cut off.

**Tests.** `CacheBindingTest.missesCopyThatRolledBackConvertersHaveComputed`.
