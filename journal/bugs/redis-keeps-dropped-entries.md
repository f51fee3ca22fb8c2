# Dropped table-backed entries stayed in Redis

Found by an independent tester (a model) of the area "stores", as a lead. Cases: none.

**How it showed.** Each crash of PostgreSQL left a copy of the cache in Redis, with deleted rows and no TTL.

**Cause.** New keys hide the entries, and nothing removed them.

**Fix.** The leader scans each server for each binding whose keys have changed, and removes the table-backed entries
with other keys. The control hash keeps the cursor.

**Cost.** One `SCAN` for each binding and change of keys.

**Tests.** `RedisCacheTest.removesTableBackedEntriesWhoseKeysWereReplaced`.
