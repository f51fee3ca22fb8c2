# A restarted spare made calls fail instead of wait

An independent tester (a model) found it in a random run: `restarted-spare-ends-retries`.

**Symptom.** A spare that held a replica restarted while another replica was paused. Cache calls failed at once with `INVALID_ARGUMENT`, although they must be retried for 15 s.

**Cause.** Until it has its ID, a spare served no cache method, and that error is final.

**Fix.** It answers a batch with `UNAVAILABLE` whenever it runs no replica. It holds once the spare runs 0.5.0, and costs nothing.

**Rejected.** The client could prefer a retryable failure of another replica. With one replica down, a real refusal would then take 15 s.

**Test.** `CacheRepairTest.callsAreRetriedWhileARestartedSpareLacksItsId`.
