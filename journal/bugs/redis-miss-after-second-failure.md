# An acknowledged Redis entry missed after a restart and a second failure

- **Found by** the developers (models) of [the earlier fix](redis-miss-during-copy.md), as a known issue.
- **Symptom.** A restarted server and one that had missed a write formed a majority for a miss, once the copy had stalled for 10 s or the only holder was down.
- **Cause.** The refusal of uncopied keys expired, and the coordinator ended it when a peer failed, to keep the cache available.
- **Fix.** The refusal has no TTL, and a peer that does not answer counts as the holder of any entry. Only the end of the copy, or a second server that has lost its memory, ends it.
- **Cost.** With one server restarted and another down, cache-only calls for uncopied keys fail, and cached rows are read from the table, until that server runs again.
- **Test.** `RedisCacheTest.reportsNoMissForEntryThatItHasYetToCopy`, which asserted the expiry before.
