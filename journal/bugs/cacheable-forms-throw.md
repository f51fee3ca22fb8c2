# Ordinary `@Cacheable` methods threw

- **Found by** an independent tester (a model). Case: `cacheable-forms-throw`.

| Form | Fix | Rejected |
|---|---|---|
| No or several parameters | `CacheKeys` encodes them with lengths, after another separator than plain keys, so stored entries keep their keys | `toString`: `SimpleKey("a", "b, c")` equals `SimpleKey("a, b", "c")` there, and an object's can hold its address |
| A `CompletableFuture` | `retrieve` does the blocking lookup | A lookup that completes later: Spring then calls the method on that thread, outside the caller's transaction |
| A cache that is not declared | The starter is configured after Spring Boot's manager, and passes the name on | A heap cache of its own, which would ignore `spring.cache.*`; no caching, which would silently add load |

- **Limit.** A table's cache stores no result that arrives on another thread, because the checks of a fill see only the reads of the thread that missed.
- **Tests.** `StarterTest.storesEachCompositeKeySeparately`, `cachesResultOfFuture`, `leavesUndeclaredCacheToManagerOfSpringBoot`.

**Regression.** An independent tester (a model) found that the first encoding gave a `SimpleKey` and a `List` the same text, so `findByIds([])` returned the
result of `findAll()`. Each part of a key now starts with its type.
