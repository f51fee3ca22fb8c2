# After a crash, one unfinished change made all SQL fail

Found by an independent tester (a model), area columns. Cases: `crash-with-failed-change-refuses-all-sql`.

## How it showed

After a restart of PostgreSQL, every statement failed with `55000` for as long as a change failed or built an index.

## Cause

The proof that the live columns exist was part of the response to a step, so a step that threw or blocked withheld it.

## Fix

`SqlTableDriver` polls for the proof with a call that runs no step, on other connections. Returning it before the step was rejected: a step that began before the new generation would still delay it.

## Cost

One query every 200 ms for each table, while it is unverified.

## Tests

`SqlTableChangeTest.acceptsSqlAfterServerCrashWhileChangeFails`
