# Staging is the check

## Problem

Under `apply`, each row and message was read and converted three times: by the check, by staging, and by a second check when the last old build had gone. The checks
ran at 50,000 records/s for the whole cluster, so 30 million rows waited 10 minutes after their rollout, and 4 billion would wait 22 hours.

## Decision

A frozen record never changes, so its staged conversion is also the result of its check. A check's scan names its converters, and a shard omits the frozen records in the ranges that equivalent
converters have staged. A record that fails divides those ranges, so the check still finds and lists it. The check of a shard waits for its first staging pass, unless a record has failed.
The fixed rate is gone: the check follows the budget, and the change's `throttle`.

| Change | Gain (local, one run each) |
|---|---|
| The prototype of the above, 2.5 million rows | Wait after rollout 52 s to 0.5 s |
| The end of a check is logged at once, and not with the next checkpoint | Up to 2 s; not measured alone |
| An external store is not counted during its pass | A Redis sweep 133 s to 103 s, in the prototype. Counts had made 97% of its `SCAN` calls |

## Wrong guess

The prototype assumed that staging makes every check of a conversion. It computes no residual, so it accepted a record that a converter with `declareLossless` damages, or whose list keys do not
survive. Those are the records that applications cannot safely write before the contract. Staging before the switch now computes the residual and discards it.
`StagingTest.checkListsARecordWhoseResidualCannotBeComputed` has the case.

A second wrong guess was that equivalent converters suffice. An independent tester (a model) staged with a canary, then applied a hotfix with the same converter identity that throws on one row. The second check omitted that
row and passed. A check now omits records only if its own build is the only one that has staged any. Where several services are workers, it therefore reads every record, within the budget.
The same tester found that staging missed a record that exceeds 1 MiB only with its residual. A large record now gets the whole conversion too.
It also found that `can-deploy` passed in the moment between a check's wait for staging and its next lease, if its first worker had gone. The wait now counts as activity. Its test is `StagingTest.canDeployWaitsForACheckWhoseWorkerLeftWhileItFollowedStaging`.
