# A write with `phasegate.epoch` committed while the cache returned the replaced row

- **Found by** a review of the manual against the promises (a model). An existing test showed it: it waited for the new value after the commit.
- **Cause.** That documented route passed the fence, but had no call that waits for the invalidation. A wait inside the commit is impossible, because the coordinator sees the rows only after it.
- **Fix.** From cluster version 3 on, `record_change` refuses such a commit for a table with a cache binding, and names `start_edit`. The manual no longer has the route.
  The library's own transactions use the same setting, and are told apart by the suffix of their `application_name`.
- **Cost.** A script that uses the route for a cached table must change. The library's deletes and cascades read two more settings for each row.
- **Test.** `SqlWritersTest.refusesWriteWithEpochThatWouldNotWaitForCache`.
