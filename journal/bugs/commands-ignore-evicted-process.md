# `retire`, `remove format` and the record check ignored an evicted process

Leads of an independent tester (a model), area operator's tools. Each needs a process that was evicted, and then ran behind a partition.

| Symptom | Cause | Fix |
|---|---|---|
| `retire` forgot a service that still ran, and `remove format` removed its format | They looked only at members | Both are refused while a store hears such a process. `remove format` first imports the processes that shards have admitted |
| The process wrote a row behind the finished check, and was killed. The change then expanded | Only a registration restarted the check | The checks restart when a heard process leaves without one |

**Cost.** The process's build is unknown, so one of the new build also repeats the check. `remove format` needs the queue's shards for a SQL table too.

**Tests.** `VerdictTest.evictedProcessThatResumesWithoutCoordinatorBlocksRetirementAndFormatRemoval`, `ChangeRestrictionTest.heardProcessRepeatsFinishedCheckUnlessItRegisters`.
