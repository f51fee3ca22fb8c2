# A process froze because its thread pool started no worker

Listed by a model's review of the journal (K17). [The two freezes](../cache-tombstones.md#a-frozen-process) had a worker that the `ForkJoinPool` had accepted and not started.

**Search.** Four pools with the same settings, but an idle timeout of 21 ms, ran 4.1 million tasks in five minutes on JDK 17.0.15. None lost a wake-up, so those two freezes remain unexplained.
But in the two pools whose tasks waited for futures, the count of released threads drifted from -256 to about -5,820. That matches JDK-8330017, as
[a report to Apache Druid](https://github.com/apache/druid/issues/18943) describes it: the 16-bit count wraps around, and the pool starts no task again. The workaround read the same count, so it would have stopped too.

**Fix.** `ApplicationPool` no longer uses a `ForkJoinPool`. Its executor hands each worker directly to an idle or a new thread. It counts its busy threads itself, and exempts those that are parked on a `CompletableFuture`, or without a timeout on a condition, from its limit of 256.

**Failed attempt**, found by an independent tester (a model) of the fix. Exempting every `Future` gave each waiting callback a thread, and at the system's limit the `OutOfMemoryError` froze the pool
(`waiting-callbacks-exhaust-threads`). A worker that gets no thread is now left to the monitor.
If the monitor got no thread either, the task waited for the next one, as a model noted from the code. The timer's thread now starts the monitor again every 100 ms.

**Cost.** A parallel stream in a callback now runs in the common pool. Above 256 busy threads, starting another one reads the state of each.

**Test.** `ApplicationPoolTest`. It cannot show the overflow, which takes hours, and asserts that tasks run outside a `ForkJoinPool`.
