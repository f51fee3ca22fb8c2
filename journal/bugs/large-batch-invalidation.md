# A large batch stalled the other calls of its process

- **Found by** an independent tester (a model), area "core". Cases: `large-batch-stalls-other-calls`.
- **Symptom.** A read of another format waited about 4 s during a `writeBatch` of 10,000 cached rows.
- **Cause.** `CommittedRows` searched all writes for each invalidated key, on an I/O thread.
- **Fix.** It indexes the writes by cache key once.
- **Cost.** One small map for each commit of a cached row.
- **Test.** `CommittedRowsTest` bounds the allocation, since tests assert no speed. `CacheBindingTest` covers the updated copies.
