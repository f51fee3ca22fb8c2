# A burst through a relay reported a cache replica as lost

Noted from the code by an independent tester (a model), area core.

**Symptom.** With 1,024 calls in progress to a cache node, a relay refused the next with `UNAVAILABLE`, although the node answered. A cache client
stops waiting for a replica that is unavailable, so a burst could count as the loss of one. It was shown in the simulator only.

**Cause.** The relay's limit exists for silent nodes, and did not check for silence.

**Fix.** For a cache node that has answered in the last 750 ms, the refusal is `OVERLOADED`, which the client retries. Table and queue nodes keep
`UNAVAILABLE`, because their clients retry only that: with `OVERLOADED`, a burst of asynchronous puts that succeeds today would fail.

**Cost.** A client can notice a silent replica up to 3 s later, if the relay's limit for it fills within 750 ms.

**Test.** `RelayTransportTest.burstDoesNotReportAnsweringCacheNodeAsUnavailable`.
