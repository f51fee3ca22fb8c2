# A suspect message paused the other queues throughout an outage of the table

Found by an independent tester (a model), area history. Case: `suspect-in-table-outage-stops-other-queues`.

**Symptom.** A queue whose handler used no table ran for about 0.5 s of every 15 s.

**Cause.** A suspect paused the session's consumers, and then fenced its earlier deliveries. That failed after 15 s, and it was delivered again.

**Fix.** It fences first. Only in a session's first 500 ms does the pause still come first, so that a healthy suspect runs before a poison message can end the process. An outage can therefore cause one pause after a start.

**Test.** `QueueConsumerTest.suspectPausesNoOtherQueueDuringOutageOfTable`.
