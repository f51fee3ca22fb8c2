# The check of stored records missed rows and converters

Found by independent testers (models), areas releases and operator's tools. Cases: `check-misses-later-row`, `check-ignores-earlier-converter`,
`retry-ends-failed-check`, `promote-overrides-failed-check`; K27.

**Symptom.** A change expanded although a stored row did not convert, which locked the previous build out.

**Cause.** A check scanned once, during the rollout, and the expand needed only an empty list of failures. `retry` emptied the list, and `promote` removed the window
that marked a change as checked. A check was named after the newest converter alone.

**Fix.** The log has a scan number for each check. It rises when the last old build leaves, on `retry`, and when a full list shrinks; checkpoints of an earlier scan are ignored.
The expand waits until one check that includes the target version has finished its latest scan. `promote` keeps the window with a duration of 0. The name covers all converters.

**Failed attempt.** The first fix missed the rows of a build with other converters (`check-misses-row-of-other-converter`, by an independent tester (a model), area coordinator). Its departure now restarts the scan too.

**Rejected.** Waiting for every check would stall on the check of a stopped service, which no worker runs. Waiting although no worker has ever run would stop fleets that start their worker after the switch.

**`can-deploy` (K27)** exited with 0 during a check. It now waits while a process with the build's converters runs and a worker runs their check, and exits with 4 at its timeout.
The first fix also waited without a worker, and for the second scan, which blocked a revert (`can-deploy-blocks-revert`). It no longer waits once the revert window runs and the converters agree.
CI then saw it pass a failing build. The wait ended with the scan, before the failed records were in the log, or after 10 s without a lease. It now ends with the logged result, and lasts while the worker is connected.
The first canary has no such process, and stays deployable. `apply` only warns: every deployment needs it, and a check of 4 billion rows takes 22 hours.

**A restore** kept a finished check, although the backup had other rows (`restore-keeps-finished-check`, by an independent tester (a model), area operator's tools). Each generation now repeats every check.

**Cost.** A second scan. `promote` waits for it: 50,000 records a second, and up to 2 s until its end is logged.

**Test.** `RecordPassTest.rowWrittenAfterFirstCheckKeepsAppliedChangeRevertible`, `correctedEarlierConverterIsCheckedAfresh`;
`ReleaseCommandsTest.canDeployWaitsForTheCheckOfACanary`; `ChangeRestrictionTest.restoreRepeatsFinishedCheck`.
