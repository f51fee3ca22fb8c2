# A suspect message ran beside other consumers, or blocked all other suspects

Found by an independent tester (a model), area "core": `poison-in-other-queue-dead-letters-healthy`, `slow-suspect-blocks-other-messages`.

**Cause.** The isolation paused only the suspect's own consumer, so another queue's poison message used up a healthy one's last attempt. And it
kept the session's flag until the handler ended, so no other suspect ran beside a slow job.

**Fix.** It pauses every consumer of the session, and ends with its timeout. A handler that has outlasted one pause delays no later one.

**Failed attempt.** Ending the isolation for every suspect let a poison suspect start beside a slow, healthy one's last attempt
(`poison-beside-slow-suspect`). A last attempt now excludes other suspects until it ends.

**Second cause.** An attempt counted from its receive. So another queue's poison message, or a lost response, used the last attempt of a message whose handler never started.
The attempt of a suspect, and every last attempt, is now stored by an extension just before the handler. A receive that overlaps the start of a pause returns its messages.
Releasing the suspect during the wait was rejected: it would starve in a busy session.

**Third cause.** The case gives each start of the process a new poison message. Its handler started before the healthy suspect was received, and crashed the process while that one waited, every time.
For 500 ms after its first consumer starts, a session now starts only a suspect (`StartDelay`). The messages that it has received meanwhile are returned, with no attempt used.

**Remains.** A consumer that starts later than that can still find a poison handler running at every start. The session cannot know which message ends it, and running the suspect beside the others is the first cause again.
No finite delay covers a consumer that the application may create at any time. Each poison message becomes a dead letter, so the wait ends when no new ones arrive
(`QueueConsumerTest.suspectIsHandledWhileEachStartOfItsProcessGetsAnotherPoisonMessage`, expected to fail).

**Cost.** A suspect pauses the session's other queues too, for up to two visibility timeouts. Each such attempt takes one more write, so with `maxAttempts` of 1 every message does.
The first messages of a session wait for up to 500 ms.

**Tests.** `SuspectIsolationTest`, `QueueConsumerTest.suspectRunsBeforePoisonMessageOfConsumerThatStartsJustBeforeItsOwn`, `QueueConsumerTest.suspectUsesNoAttemptWhileMessageOfAnotherQueueTerminatesItsProcess`, `QueueConformance.countsDeferredAttemptOnlyFromItsStart`.
