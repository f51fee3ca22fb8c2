# A Spring cache stored a replaced row

Found by an independent tester (a model): `jdbc/put-if-absent-caches-replaced-row` and `mybatis-session-cache-fills-stale-row`.

**Symptom.** After `get`, a query, another request's commit and `putIfAbsent`, the replaced value stayed cached. So it did when a MyBatis mapper answered a `@Cacheable` method from its session.

**Cause.** The fill token was younger than the value. Spring's `putIfAbsent` calls `get` again, which took a new token; so did an application's own second `get`. MyBatis returned a row from before the token.

**Fix.** `putIfAbsent` takes no token, and a repeated miss keeps the first one. A thread with an open MyBatis session adds no entry, as with a Hibernate session that holds an entity, and misses if that session batches its writes.

**Rejected.** "No entry unless the loader ran a statement" misses a loader with two queries of which one is repeated, and stops caching for loaders that use another pool.
Clearing the MyBatis session's cache could disturb a nested query that is in progress.

**Cost.** A transaction that has called a mapper reads the cache, but does not fill it.

**Tests.** `StarterTest.cachesNoValueThatWasReadBeforeToken`, `fillsEarlierMissInPutIfAbsent` and `cachesNoValueThatMyBatisSessionHasKept`.
