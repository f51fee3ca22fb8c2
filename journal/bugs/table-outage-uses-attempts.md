# An outage of the table made dead letters of healthy messages

An independent tester (a model) read it from the code; the test reproduces it.

**Cause.** A step whose read failed recorded no shard, so each redelivery ran the handler again and used an attempt.

**Fix.** A step that ends with `UNAVAILABLE`, `TIMEOUT`, `OVERLOADED` or `NOT_LEADER` lists its shard in the settlement. The last was missing at first, as another independent tester (a model) showed. The next delivery must fence that shard first, which uses no attempt.

A shard can also accept that fence and refuse the commit, for instance with `LAGGING` until it has the fence of a new format. Each such refusal used an attempt. A commit that is refused with a retryable error, and any call that gets `LAGGING`,
now releases the message for 500 ms without using one. So does a failed repetition of a committed step, which has no writes: during an outage of the cache its invalidation failed each time.

**Rejected.** Counting no such failure at all: a message that always times out would never become a dead letter. So the first timeout or failed read counts, as does each first commit of a step with an unknown outcome.

**No bug.** A lost response to `receive` uses an attempt other than the last. The queue cannot tell it from a crash in the handler without a second write for every message, and the handler still runs before any dead letter.

**Cost.** One more write for the redelivery after such a failure.

**Test.** `QueueConsumerTest.longOutageOfTableUsesOneAttempt`, `lostQuorumOfTableUsesOneAttempt`, `longOutageOfCacheUsesOneAttempt` and `laggingTableUsesNoAttempt`.
