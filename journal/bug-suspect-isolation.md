# A suspect message ran beside other consumers, or blocked all other suspects

Found by an independent tester (a model), area "core": `poison-in-other-queue-dead-letters-healthy`, `slow-suspect-blocks-other-messages`.

**Cause.** The isolation paused only the suspect's own consumer, so another queue's poison message used up a healthy one's last attempt. And it
kept the session's flag until the handler ended, so no other suspect ran beside a slow job.

**Fix.** It pauses every consumer of the session, and ends with its timeout. A handler that has outlasted one pause delays no later one.

**Failed attempt.** Ending the isolation for every suspect let a poison suspect start beside a slow, healthy one's last attempt
(`poison-beside-slow-suspect`). A last attempt now excludes other suspects until it ends.

**Still open.** `poison-in-other-queue-dead-letters-healthy` still fails: the last attempt counts from its receive, and another queue's poison message can crash the
process while it waits for the running handlers. Releasing it meanwhile would starve it in a busy session. The queue must count an attempt only when its handler starts.

**Cost.** A suspect now pauses the session's other queues too, for up to two visibility timeouts. **Test.** `SuspectIsolationTest`.
