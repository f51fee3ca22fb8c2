# A cast depended on the session's time zone

Found by an independent tester (a model), area columns. Cases: `time-zone-dependent-cast`.

## How it showed

Two rows that were stored as 12:00 became 12:00 and 14:00 in a `timestamptz` column.

## Cause

The server checks that a generated column's expression is immutable before it adds the cast to the column's type.

## Fix

The planner also checks the expression with that cast. An unfinished change of release 0.2.0 that fails the check is undone and refused, unless builds already use it. Its converted rows cannot be told from written ones, so that one continues.
A fixed time zone in its trigger would be a guess: nothing records the zone of the backfill or of any writer, and it would make the rows wrong where all sessions share another zone.

## Cost

Implicit casts that the server marks as stable, such as from an enum or a date to `text`, are refused like their explicit forms.

## Tests

`ColumnLossTest.refusesCastThatDependsOnTimeZone`. `PlanUpgradeTest.convertsAlikeInEachTimeZoneIfBuildsUseChange` is an expected failure.
