# A full Redis server made reads fail

Found by an independent tester (a model) of the area "clients". Cases: `full-redis-refuses-reads`.

**How it showed.** With one server full under `noeviction` and another down, `get` was refused although a majority
answered.

**Cause.** The reader must complete the write on a majority, and the full server refused that.

**Fix.** That write is marked, and runs with `allow-oom`.

**Cost.** The server can exceed `maxmemory` by the entries of its peers that are read.

**Tests.** `RedisCacheTest.completesWriteForReaderOnFullServer`.
