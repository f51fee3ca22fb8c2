# A Redis entry was a miss while a restarted server copied

- **Found by** an independent tester (a model) of these fixes. Case: `redis-miss-during-copy`.
- **Symptom.** The restarted server and one that had missed the write formed a majority for a miss, before the only holder
  answered.
- **Cause.** A copying server reported the keys that it had not yet copied as absent, and the repair skipped a key with an older
  tombstone.
- **Fix.** Once the copier has found a cache-only entry, the server refuses reads and reservations of absent keys, unless a peer
  has failed or copies too. The repair replaces an older tombstone.
- **Cost.** Three more calls for each page of a copy. A paused peer during a copy delays calls for absent keys by up to 10 s.
- **Test.** `RedisCacheTest.reportsNoMissForEntryThatItHasYetToCopy`, `repairsMissedEntryOverOlderTombstone`.
- **Failed attempt.** The refusal outlasted the coordinator, so one more failed server stopped the cache
  (`redis-copy-refuses-without-coordinator`). It now ends 10 s after the last page with a cache-only entry.
- **Second fix.** The miss remained possible until the scan found its first cache-only entry, and again after 10 s of table-backed pages. The refusal is now set with the fence, and renewed
  with every page, if a peer has applied or copied a cache-only write. A peer that is silent for 500 ms counts as having one, because it may be the only holder
  (`reportsNoMissBeforeItHasFoundFirstEntryToCopy`). Refusing from every start was rejected: it would also affect each new cluster, and caches with only table-backed entries.
