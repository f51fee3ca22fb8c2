# Flyway scripts, Kotlin jars and Spring Boot 4

Found by an independent tester (a model).

| Case | Cause | Fix | Test |
|---|---|---|---|
| `flyway-scripts-refused` | `BEGIN` and `COMMIT` as text were refused, because a commit must pass the fence | Alone in its string, `BEGIN` takes the driver out of autocommit mode, and `COMMIT` is the wrapper's commit | `SqlTransactionTest.commitsAndRollsBackByStatements` |
| The same | A procedure ran in a transaction of the wrapper, so that a refusal could repeat it, and so could not commit | After the server's `2D000` it runs again without one, and is never repeated. Each inner commit checks the epoch of the comment | `invalidatesEachCommitOfCodeBlock`, `repeatsNoCommitOfCodeBlockThatFenceRefuses` |
| `kotlin-jar-crashes-commands` | The dashboard's `kotlin-stdlib` took precedence, and could not see the jar's `kotlin-reflect` | Kotlin's classes and resources come from the jar first | `BuildClassLoaderTest` |
| `spring-boot-4` | Boot 4 moved the health types | A second configuration, compiled against that module | `StarterTest` calls it; no test starts Boot 4 |

**Rejected by reasoning.** Finding an inner `COMMIT` by reading the block misses one in a called procedure. Running every procedure without a transaction would fail those that a step overtakes, which are repeated today.
Preferring the jar for every library would break the command's own `ServiceLoader` calls, which would find the jar's copy of a provider through the context class loader.

**Cost.** What precedes a procedure's first `COMMIT` runs twice, so its sequences advance twice.
