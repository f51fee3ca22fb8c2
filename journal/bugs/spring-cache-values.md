# The Spring cache stored or returned a value that the table lacked

- **Found by** an independent tester (a model), area "spring". Cases: `cache-put-after-failed-load`, `jpa-save-then-cached-read`.
- **Symptom.** A `@CachePut` value was cached for an absent row; a read after `save` returned the old row.
- **Cause.** A thread's last miss survived the method's exception. Hits ignored unflushed entities.
- **Fix.** An advisor limits each miss to the call in which it occurred (`MissScopes`). A dirty persistence context makes each
  read a miss.
- **Cost.** A dirty check for each cached read of a thread that holds entities.
- **Test.** `StarterTest.ignoresCachePutAfterFailedLoad`, `missesWhileEntityHasUnflushedChange`.
- **Failed attempt.** `Session.isDirty` runs `@PreUpdate` and cascades (`cached-read-runs-entity-callbacks`,
  `entity-listener-cached-read`). `DirtyEntities` compares the loaded state instead.
