# Workers of two releases had one build name

A lead of an independent tester (a model), area "operator's tools". It was confirmed by reading the code.

Before the switch, a staged copy is discarded when a build that staged it is gone, because its converter may have been corrected without a revision. `worker web.jar` had the
name `web.jar` in each release, so overlapping workers kept the copy of the faulty converter. The name now ends with a checksum of the jar and its libraries.

**Cost.** The worker reads those files once more at its start. **Test.** `WorkerCommandTest`.
