# The backfill read each page of large Redis entries many times

- **Found by** an independent tester (a model), area "core". Case: `redis-backfill-reads-whole-page`.
- **Symptom.** Converting 270 MB sent gigabytes, and the application's own reads waited up to 1.7 s.
- **Cause.** A scan read all 128 entries of a page before it applied `maxBytes`, and read the rest again for each response.
- **Fix.** One script call reads the page's entries until they reach the limit. The copy to a restarted server, which also fetched
  a whole page at once, now has at most 32 entries in progress.
- **Cost.** The copy needs four times as many round trips for a page.
- **Test.** `RedisCacheTest.readsOnlyEntriesThatScanReturns`. The limit of the copy has no test.
