# Commands used other cache servers than the cluster

Found by independent testers (models), areas operator's tools and cache.

| Case | Symptom | Fix |
|---|---|---|
| `purge-misses-replaced-cache-node` | A purge cleaned the node that `cache replace` had removed | Every command adopts the coordinator's replica map |
| `sql-with-old-secret-skips-cache` | `sql` invalidated a former Redis server, and exited with 0 | A command compares the servers' digest before it changes anything |
| A lead | `cache replace` failed after taking effect while PostgreSQL was down | Its wait opens only the cache |

**Cost.** One more call to the coordinator, or 3 s during its outage.

**Test.** `CacheCommandsTest`, which also covers `cache-replace-fails-without-layout`.
