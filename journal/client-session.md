# The client's session

## Threads

An idle client may add 4 threads and 32 MiB, and thousands of sessions share a JVM in scenarios, so a session
cannot have an event loop. A lock was rejected because the session completes futures that run application
callbacks, which may enter another session. `SerialExecutor` runs the session's tasks on the submitting threads.

`ClientBenchmark`, one run, after 100 writes and 6 idle seconds: 3 more threads, 2.5 MiB of heap, 1.4 MiB of
buffers and 12.7 MiB of classes and compiled code. The baseline had already loaded Jackson and Protobuf for
its format. Resident memory and TLS were not measured. All three threads end on `close`.

## A fence above the known epoch

Adopting it at once is enough for the stores, but an evicted process would skip the fingerprint check of a
version added since. Always registering first would put the coordinator on the data path. The session asks
the coordinator, waits at most 500 ms, and does not wait at all if it already knows that no leader answers.

## Closing

The first version waited for the attempts of each epoch. A write's cache invalidation and its conflict
backoff lie outside any attempt, so `close` could stop the timer under them and their futures would never
complete. The test passed only because deregistration took as long as the invalidation. `close` now counts
whole operations, and the test delays the invalidation with a partition.
