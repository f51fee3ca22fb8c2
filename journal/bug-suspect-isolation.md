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

**Remains.** The case gives each start of the process a new poison message, which crashes it while the healthy suspect waits. That message stays pending with its last attempt, so the case now ends with 2, neither dead-lettered nor handled.
The session cannot know which message ends it. Running the suspect beside the others is the first cause again, and running it first is impossible, because they start before it is received. Each poison message becomes a dead letter, so the wait ends when no new ones arrive
(`QueueConsumerTest.suspectIsHandledWhileEachStartOfItsProcessGetsAnotherPoisonMessage`, expected to fail).

**Cost.** A suspect pauses the session's other queues too, for up to two visibility timeouts. Each such attempt takes one more write, so with `maxAttempts` of 1 every message does.

**Tests.** `SuspectIsolationTest`, `QueueConsumerTest.suspectUsesNoAttemptWhileMessageOfAnotherQueueTerminatesItsProcess`, `QueueConformance.countsDeferredAttemptOnlyFromItsStart`.
