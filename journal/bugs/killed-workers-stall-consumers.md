# Two kills of a worker made its healthy jobs run one at a time

Found by independent testers (models). Cases: `crash-loop-stalls-consumers`, `killed-deployments-pause-other-queues`, `listener-ignores-shutdown-timeout`.

**Symptom.** After two kills with 32 jobs of 5 s in flight, the next worker finished 11 of them in 60 s, and 72 of another queue's 600 messages.
A rolling deployment does that to any job that outlasts its grace period.

**Cause.** Two deliveries without a settlement made a message a suspect, each suspect paused the session, and the pauses followed each other with no gap.
Spring's listeners also blocked the closing thread, so no shutdown timeout applied, which invited the kill.

| Option | Result |
|---|---|
| Halve the group of suspects after each crash | Not built. It separates a poison message sooner, but each excluded suspect is released and received again every 500 ms, and the last attempt still needs the pause |
| Never pause, except for a last attempt | Rejected: messages that share the poison message's lease come back with it, and would lose 9 of 10 attempts |
| Isolate after half of the attempts, and at most five | Chosen. The promise needs isolation only before the attempts run out |
| Run the consumers for as long as the last pause lasted | Chosen as well: it bounds the case of five kills, or of few attempts, to half of the time |

The stores' rule for a suspect is unchanged, because logged receives replay it. Only the consumer decides whether to isolate one.

**Regression.** The first version let a suspect below the new threshold start beside a long last attempt, whose pause had ended. An independent tester (a model) made a healthy job a
dead letter that way. Postponing suspects during an isolated last attempt fixed that case, but not an ordinary last attempt. So a suspect is isolated as before while any message of the session has its last attempt.

**Cost.** The messages beside a real poison message lose up to five of ten attempts instead of two, and wait three more visibility timeouts.

**Tests.** `QueueConsumerTest.runsJobsOfKilledWorkersTogetherAndBesideOtherQueue`, `SuspectIsolationTest`, `StarterTest`.
