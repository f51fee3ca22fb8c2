# A loader copied a replaced value from another cache

- **Found by** independent testers (models). Cases: `nested-loader-caches-replaced-row` (8 of 24 reads were stale 1.5 s after the acknowledgement) and
  `second-level-cache-fills-stale-row`.
- **Cause.** A fill token proves that no invalidation followed it. That makes the value current only if the loader read the primary afterwards. A commit
  invalidates its keys one by one, so the outer key can be invalidated while the inner one still hits. Hibernate's cache is not invalidated at all.
- **Fix.** Two rules. A read that may miss does so during a load (`RowLoad`): cached rows, nested `@Cacheable` methods and Hibernate's regions. A read that cannot be made to miss
  cancels the fill (`NonPrimaryReads`, formerly only for standbys): a cache-only entry, another `CacheManager`, and a hit between `lookUp` and its filler, where no end of the load is known.

| Option | Why not |
|---|---|
| Only cancel the fill | The inner entry of a popular row always hits, so the outer one would never be cached |
| Make `Cache.get` miss too | A cache-only entry, such as a login, has no other source |
| Miss only for the same row | A trigger that updates a parent row puts two rows into one commit |
| Only a thread-local flag | A loader that joins a `CompletableFuture` escapes it. So loads are also registered by row |
| Register every load by row | Two caches of a popular row would make each other miss for ever. Only a load that can fill is registered |
| Cache only if the loader ran SQL on the wrapper | A loader on another thread or pool would never be cached, and one can use both SQL and a cache |
| Set Hibernate's `CacheMode` | Outside a transaction, Spring opens a session for each call, and `find` derives its own mode. The `RegionFactory` serves every kind of region |
| Invalidate every key twice | A second round trip in each write, and no help against Hibernate |

- **Cost.** One lookup in a thread-local and one in a map for each cached read. A nested cached method runs once more for each outer miss.
- **Limit.** The library sees neither the application's own caches nor which other thread works for a loader.
- **Tests.** `NestedLoaderTest`; `StarterTest.reloadsCachedMethodsThatLoaderCalls`, `cachesNoValueFromOtherCacheManager`, `bypassesSecondLevelCacheInLoader`. They need no race, because they
  store the outdated inner entry themselves.

**Another member.** An independent tester (a model) stored a row of Hibernate's cache with `Cache.get` and `Cache.put`, between which no loader runs. Each hit of that
cache now counts as a read that cancels the thread's fill.
